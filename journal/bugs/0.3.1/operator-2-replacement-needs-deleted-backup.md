# operator-2: a replacement machine needed the expired source backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** In a restored cluster, a replacement exited at every start.
- **Cause:** `RestoreDownload` ran whenever its file list existed.
- **Fix:** It runs only with the first-start marker, which the installation deletes from the kept identities. A replacement that is given the marker too still needs the backup.
- **Test:** `BackupFilesTest.onlyAFirstStartNeedsTheBackup`. The tester's script passes.
- **Cost:** None.
