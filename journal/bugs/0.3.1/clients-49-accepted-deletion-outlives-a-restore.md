# clients-49: an earlier `--accept-deleted-before` skipped labels after a restore

- **Found by:** an independent tester, which is a model.
- **How it showed:** The operator had accepted the loss of offsets 40 to 49. After a restore at offset 10, the connector skipped 10 to 49, and 30 frauds got label 0.
- **Cause:** The option names only the end of the gap.
- **Fix:** The cluster tells the connector that the source awaits its resume, and the connector accepts no deletion until then.
- **First attempt:** A line in the runbook, which was no fix.
- **Test:** `KafkaConnectorTest.aDeletionThatWasAcceptedBeforeARestoreStopsTheConnectorAfterIt`.
- **Cost:** Such a connector must be started again after `sources resume`. The receipt has one more field.
