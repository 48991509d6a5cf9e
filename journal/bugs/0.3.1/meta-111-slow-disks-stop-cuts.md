# meta-111: cuts stopped at 400 ms for each fsync

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by** an independent tester, which is a model.
- **Symptom.** ZooKeeper kept losing its quorum. Before the fix of [core-105](core-105-short-rollback-forks-the-metadata.md), cuts went on at 950 ms.
- **Cause.** An acknowledgement took up to three fsyncs, and the leader allowed it 1 s.
- **Fix.** The leader allows 3 s. The cost that remains is in core-105's file.
- **Test.** `ZooKeeperServiceTest.commitsWhileEachAcknowledgementTakesOverASecond`, which timed out before the fix.
