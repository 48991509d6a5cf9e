# storage-1: `restore` selected the source's backup over the restored cluster's

- **Found by** an independent tester of the fix of backup-4, which is a model.
- **Symptom.** After one backup of the source under a clock that was ahead, a second restore lost what the restored cluster had backed up.
- **Cause.** That fix replaced a backup from the future by the newest of the same cluster, and ignored other clusters.
- **Fix.** It skips each backup that a later cut of its cluster supersedes, and takes the newest of all the others.
- **Test.** `BackupWriterTest.aSourcesClockThatWasAheadHidesNoBackupOfTheRestoredCluster`, which failed before the fix. The tester's script passes.
- **Cost.** None.
