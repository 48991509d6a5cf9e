# storage-13: a copy accepted a revoked token after its controller restarted

- **Found by** an independent tester, which is a model.
- **Symptom.** 401 at first, and 200 after the restart.
- **Cause.** A later epoch published the copy's tokens over those of the identity directories.
- **Fix.** The first controller of a copy commits its node's tokens if their epoch is not below its own, which only a run after the copy can cause. The stale tokens of one coordinator with an emptied position thus undo nothing.
- **Test.** `RecoveredCopyTest.aCopyRefusesARevokedTokenThroughRestarts`, which failed before.
- **Cost.** None.
