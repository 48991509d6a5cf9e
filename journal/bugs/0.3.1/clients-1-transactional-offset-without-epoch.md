# clients-1: offsets of a transactional topic had no leader epoch

- **Found by:** an independent tester, which is a model.
- **How it showed:** After an unclean election, a restarted connector stored 31 of 105 labels, and applied the watermark.
- **Cause:** The first fix of connectors-3 knew the epoch of the consumer's position, which lies beyond a transaction's marker, but committed the offset after the last message.
- **Fix:** A range ends at the consumer's position.
- **Test:** `KafkaConnectorTest.commitsTheLeaderEpochAfterATransaction`.
- **Cost:** None.
