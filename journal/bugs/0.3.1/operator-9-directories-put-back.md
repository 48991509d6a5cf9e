# operator-9, K25, K40: data directories that were put back from a copy

- **Found by** two independent testers, which are models.
- **Symptom.** After the runbook's procedure, a node that had been added since made the others delete their log, a consumer's cut number named other content, and a revoked admin token worked.
- **Cause.** The procedure deleted `metadata-position`, the only evidence of the later history. The cluster then reused epochs, group versions and cut numbers.
- **Fix.** The nodes detect it, and stop with their data untouched.
  - A node whose data directory has run, and whose identity directory lacks `metadata-position`, refuses to start. With that file, ZooKeeper waits as before.
  - The tokens and the removed nodes are also in the identity directory (`access-state`), so a scorer accepts no revoked token while ZooKeeper waits.
  - A node that kept newer data is refused by its metadata history; see [K2](K2-forked-history.md).
  - The way from a copy to a serving cluster is now `backup` and `restore`, which skip cut and version numbers, issue new tokens and hold the watermarks.
- **Wrong at first.** The run that takes the backup reused its own few cut numbers, which a tester of the fix, a model, showed. A controller whose node starts with an emptied `metadata-position` now skips them as a restore does.
- **Rejected.** Making the copy itself safe to serve. Cut numbers could be skipped and revocations merged, but its cold objects may be deleted (K3b).
- **Left.** If every identity directory goes back too and no newer node remains, the disks are exactly those of a cluster that was stopped. Nothing can detect that.
- **Tests.** `RollbackTest.dataDirectoriesThatArePutBackReviveNoTokenAndAreRefusedWithoutTheirPositions` and `aNodeThatWasAddedAfterASnapshotOfEveryMachineIsRefusedAndNamed`.
  Both fail with the checks disabled; in the second, all three nodes then delete group 0. `BackupRestoreTest.aCopyOfTheDataDirectoriesIsRecoveredThroughABackup` follows the new procedure, and failed without that skip.
  The testers' scripts follow the old procedure, so they now end with that refusal.
- **Cost.** A node that loses only its identity directory needs an operator. `TestCluster.restore` follows the steps for taking a backup of a copy.
