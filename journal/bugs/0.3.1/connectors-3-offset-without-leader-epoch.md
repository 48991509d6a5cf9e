# connectors-3: a restarted connector skipped messages after a truncation

- **Found by:** an independent tester, which is a model.
- **How it showed:** After an unclean election, 10 of 30 retained labels were stored.
- **Cause:** Commits and seeks had no leader epoch.
- **Fix:** They have it wherever the connector has read that offset. A rewind to the cluster's position, as after a restore, still has none.
- **Test:** `KafkaConnectorTest.commitsTheLeaderEpochThatRevealsATruncation`. The tester's script passes.
- **Cost:** None.
