# backup-3: a rehearsal's backup became the newest of its source

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

- **Found by** an independent tester, which is a model, by reading. Two running clusters showed it.
- **Symptom.** `restore` chose the rehearsal's backup, which lacks what the source logged since the restore.
- **Cause.** A location accepts every cluster with the same id hash key, so that a restored cluster can continue there. Its pruning also deleted every object of the source that no kept manifest named, those of a running backup included.
- **Fix.** A restored cluster is refused if an older one has written a backup there since the restore. While a backup of another cluster is kept, only objects of that cluster's expired manifests are deleted.
- **Still open (backup-3b).** Before the source's next backup, a rehearsal has exactly the inputs of a real restore. Refusing both would stop the backups of a cluster that has just been restored. `BackupWriterTest.aRehearsalsBackupIsNeverTheNewestOfItsSource` is expected to fail.
- **Test.** `BackupWriterTest.aRehearsalCannotBackUpToTheLocationOfItsRunningSource` and `aRestoredClusterTakesOverTheLocationAndSparesARunningBackupOfItsSource`, which failed before the fix.
- **Cost.** A manifest has the cluster's restore point. If a source is backed up once more after a real restore, the new cluster needs another location.
