# admin-12: the recovery of a copy reused version numbers

- **Found by** an independent tester, which is a model.
- **Symptom.** With fresh identity directories, the copy published a version while it ran for its backup. The original had used that number for another model.
- **Cause.** The fix of copies-2 skipped only cut numbers. Versions relied on `highest-version` in the identity directory.
- **Fix.** The same step skips the version numbers, as a restore does.
- **Test.** `BackupRestoreTest.aCopyOfTheDataDirectoriesIsRecoveredThroughABackup`, which failed before the fix. The tester's script passes.
- **Cost.** As for copies-2.
