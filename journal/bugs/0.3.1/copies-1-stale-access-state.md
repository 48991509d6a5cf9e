# copies-1: stale `access-state` revived a token after a return to 0.3.0

- **Found by** an independent tester of K40's fix, which is a model.
- **Symptom.** After a return to 0.3.0 on a copy, a revocation there and a second upgrade, the revoked token worked for some seconds.
- **Cause.** 0.3.0 does not know the file, whose entries had a higher epoch than the cluster.
- **Fix.** `metadata-position` says whether its writer keeps `access-state`. If not, a start deletes that file. The added field is one that 0.3.0 ignores.
- **Test.** `AgentStorageTest.keepsTheTokensOutsideTheDataDirectoryUntilAnEarlierReleaseHasRun`.
- **What the fix broke.** An emptied `metadata-position` deleted the file too, so a copy that ran for its backup accepted a revoked token, as another tester showed. Such a node now keeps the
  file's tokens. It ignores the removed nodes, which may hold the copy's data. `aCopyWithAnEmptiedPositionKeepsTheTokensAndAcceptsItsFormerNodes` failed before.
