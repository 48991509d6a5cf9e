# admin-2: a connector's watermark passes labels that a restore lost

- **Found by:** an independent tester, which is a model.
- **How it showed:** 20 labels that were imported after the backup were missing from closed windows.
- **Cause:** A batch with offsets is exempt from `awaitsResend`. Nothing asks for lost aliases either.
- **Fix:** A connector's watermarks are held until `sources resume`, like every other source's. Holding only the sources that had other labels before the backup was rejected: the first import or alias may follow it.
- **Test:** `SourceWatermarkTest.aConnectorWaitsForTheImportedLabelsThatARestoreLost`. `KafkaConnectorTest.readsAgainWhatAClusterFromABackupLacks` now resumes the sources.
- **Cost:** One more command for each Kafka source after a restore.
