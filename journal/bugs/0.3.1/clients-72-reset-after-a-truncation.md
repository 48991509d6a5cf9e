# clients-72: after a truncation and a reset to the latest offsets, labels were skipped

- **Found by:** an independent tester, which is a model.
- **How it showed:** 25 of 50 labels that Kafka had kept were never read. In another run the connector ended with Kafka's own exception, and no advice.
- **Cause:** The fix of clients-68 reported a truncation at the group's offset. Only `poll` had the handler for a truncation, but `position` throws it too.
- **Fix:** The partition is read again from its start, and both calls have the handler.
- **Test:** `KafkaConnectorTest.countsTheRejectionsOfEveryTruncatedPartition`. For the second handler, `reportsATruncationThatTheConsumerFindsOutsideAPoll` injects the exception, since a real one takes a race inside the consumer.
- **Cost:** Earlier rejections of that partition count again.
