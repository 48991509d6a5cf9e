# K4: later backups reused a damaged object

- **Found by:** an independent tester, which is a model.
- **How it showed:** After one flipped bit in the location, later backups exited with 0 and could not be restored.
- **Cause:** `BackupWriter.copyFile` compared sizes alone.
- **Fix:** It verifies each reused file's checksum, and copies the file again on a mismatch.
- **Test:** `BackupRestoreTest.aBackupReplacesDamagedObjectsAndDeletesAbandonedFiles`. The tester's script passes.
- **Cost:** Every backup reads all its reused objects. That was not measured at size.
