# operator-3: a restore needed write access to the backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** `restore` and the nodes failed on a read-only directory.
- **Cause:** `FileDisk` opens for writing, and its listing renames files.
- **Fix:** `BackupDisk` opens and lists without writing.
- **Test:** `BackupFilesTest.readingChangesNoFile` covers the listing. The read-only mount is covered only by the tester's script, which passes.
- **Cost:** None.
