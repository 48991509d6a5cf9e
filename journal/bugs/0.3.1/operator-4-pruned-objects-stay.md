# operator-4: pruned objects stayed as hidden files

- **Found by:** an independent tester, which is a model.
- **How it showed:** 328 of 379 MB of a deleted backup remained in `.spare-*` files.
- **Cause:** `FileDisk` leaves a large file to a thread that runs after the command has exited.
- **Fix:** `BackupDisk` unlinks at once. Each backup also deletes earlier `.spare-*` and temporary files.
- **Test:** `BackupFilesTest.aDeletedObjectLeavesNoFile`.
- **Cost:** None.
