# copies-2: the recovery of a copy reused cut numbers

- **Found by** an independent tester of K25's fix, which is a model.
- **Symptom.** The restored cluster served 15 cuts with other content than the original's, and `after_cut` got 200 for them.
- **Cause.** The copy made cuts from its own number while it ran for the backup, and `restore` skips only those after the backup.
- **Fix.** A controller whose node has started with an emptied `metadata-position`, and has heard of no position since, skips to the milliseconds since the first `init`, as a restore does.
- **Rejected.** Telling the operator to reset every consumer.
- **Test.** `BackupRestoreTest.aCopyOfTheDataDirectoriesIsRecoveredThroughABackup`, which failed before the fix.
- **Cost.** If every node has lost its identity directory and the operator vouches for the data, the cut numbers jump too.
