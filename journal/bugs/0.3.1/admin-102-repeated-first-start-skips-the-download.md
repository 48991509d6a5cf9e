# admin-102: a repeated first start after a restore skipped the download

- **Found by** an independent tester, which is a model.
- **Symptom.** The first start formed no cluster, and the operator repeated it on empty data directories. Every payment was then scored by version 0, and the join waited for its checkpoints.
- **Cause.** `RestoreDownload` deleted its file list after the download, while the first-start marker stays until the coordinators answer.
- **Fix.** The list stays. The marker alone decides whether it is used.
- **Not changed.** A scorer that has no model and fails three fetches serves version 0, since scoring must not wait for other roles.
- **Cost (state-113).** A node that was emptied before it had reached the coordinators exits if the backup has been deleted since, as one that never started does. The error names the remedy.
- **Test.** `BackupFilesTest.aRepeatedFirstStartDownloadsWhatItsDataDirectoryLacks`, which failed before the fix.
