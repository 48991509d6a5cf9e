# admin-3: one damaged archive copy failed every backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** 3 of 3 backups failed although two copies were intact.
- **Cause:** The file was always read from the first live coordinator.
- **Fix:** After a mismatch, each coordinator is tried. A join file had the same mistake, and is now read from each replica of its partition. Repair is left to the scrubber.
- **Test:** `BackupWriterTest.aDamagedFileIsReadFromAnotherReplica`, which fails without the fix.
- **Cost:** None.
