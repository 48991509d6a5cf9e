# backup-4: a clock that was ahead stopped pruning, and made its backup the newest

- **Found by** a model that read the fix of K1. Shown with a mock cluster only.
- **Symptom.** After a first backup under a cluster clock that was 30 days ahead, nothing could be deleted for those 30 days. `restore` chose that backup over later ones, and refused it.
- **Cause.** The times in `manifest-index` and in a manifest's key were trusted for good.
- **Fix.** An index that begins after both the cluster's time and the machine's begins now. Within one cluster, `restore` prefers the later cut, and a backup that is dated in the future expires with any later cut.
- **Test.** `BackupWriterTest.anIndexFromAClockThatWasAheadDoesNotStopThePruning` and `aBackupFromAClockThatWasAheadIsNotTheNewestAndExpires`, which failed before the fix.
- **Cost.** None, unless cuts and times disagree; further manifests are then read.
