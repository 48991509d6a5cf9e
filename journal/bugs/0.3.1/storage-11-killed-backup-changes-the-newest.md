# storage-11: a killed backup made `restore` select an older one

- **Found by** an independent tester of the fix of storage-2, which is a model.
- **Symptom.** After a backup under a clock that was ahead, a correct one, and one that was killed before its manifest, `restore` chose the first.
- **Cause.** Each write sorted the index by time, so only its last entry had the order of the writes.
- **Fix.** The index keeps that order, and `restore` takes its last entry that has a manifest.
- **Test.** `BackupWriterTest.anUnfinishedBackupDoesNotChangeTheNewest`, which failed before the fix. The tester's script passes.
- **Cost.** One more read of the index.
