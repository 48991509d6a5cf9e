# clients-63: transaction markers hid a run of rejected messages

- **Found by:** an independent tester, which is a model.
- **How it showed:** With one transaction per message, 100 malformed labels in a backlog held no watermark.
- **Cause:** The controller counted offsets as messages, but markers and aborted messages have offsets too.
- **Fix:** A range lists its gaps, and the controller removes them before it measures a run or a share. Renumbering in the connector alone was rejected, since it would not join two batches.
- **Test:** `KafkaConnectorTest.transactionMarkersDoNotSplitARunOfRejections`, `SourceWatermarkTest.aGapBetweenBatchesDoesNotDiluteABurstOfRejections`.
- **Cost:** The gRPC range has one more field, with two offsets per transaction.
