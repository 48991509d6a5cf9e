# final-2: a restore from before a Kafka truncation skipped labels

- **Found by:** an independent tester, which is a model.
- **How it showed:** In one run, 20 of 50 labels that Kafka had kept were never read.
- **Cause:** That of clients-83: the cluster's position had no leader epoch.
- **Fix:** That of clients-83. A backup of 0.3.0 has no epoch, which is clients-83b.
- **Test:** The last two cases of `KafkaConnectorTest.detectsATruncationByTheLeaderEpochThatTheClusterHas`. With an unclean election and a real restore, a restarted connector stored 10 of 29 labels before the fix, and a running one 0 of 14. With it, both stored all.
- **Cost:** The connector stops once, with the error for a truncation.
