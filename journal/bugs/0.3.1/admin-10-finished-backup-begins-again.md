# admin-10: a paused scorer began a finished backup again

- **Found by:** an independent tester, which is a model.
- **How it showed:** The next backup got 409 for 60 s.
- **Cause:** The controller accepted a first step for an id that had ended.
- **Fix:** It remembers the last 1,000 ended ids of its term. After a failover in between, the lease still ends such a backup after 60 s.
- **Test:** `BackupRestoreTest.aDelayedFirstStepDoesNotBeginAFinishedBackupAgain`.
- **Cost:** None.
