# clients-53: watermarks passed a stopped connector's labels after a restore

- **Found by:** an independent tester, which is a model.
- **How it showed:** Three of a source's four watermarks passed 30 labels of a topic that was added after the backup.
- **Cause:** The fix of clients-49 stopped the connector once it had reported to one partition. Only a report to partition 0 holds the others.
- **Fix:** It asks through partition 0.
- **Test:** `KafkaConnectorTest.aDeletionThatWasAcceptedBeforeARestoreStopsTheConnectorAfterIt`.
- **Cost:** None.
