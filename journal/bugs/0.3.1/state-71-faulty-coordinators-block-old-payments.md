# state-71: coordinators that could not vote blocked old payments

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model. The fix of [state-61](state-61-slow-join-counts-as-down.md) caused it.
- **Symptom.** With two of three coordinators on empty or full disks, new payments beyond the horizon got 503 for 116 s.
- **Cause.** An election counted as possible while a majority of the coordinators' processes answered.
- **Fix.** A coordinator reports whether a fault has kept its ZooKeeper from serving for 4 s, and then does not count. A slow start or a lost quorum is no such fault.
- **Not covered.** Coordinators that answer the scorers but cannot reach each other: see [state-71b](state-71b-one-way-partitions-block-old-payments.md).
- **Tests.** `ZooKeeperServiceTest.reportsAWipedServerAsFaultyUntilItIsRefilled`, and the case `databases` of `RetryScenarioTest.oldPaymentsAreScoredWhileTheJoinCannotRecover`, which fails without the fix. In the tester's script, the 503s now end after 8 s with empty disks, and 3 s with full ones.
- **Cost.** The reply to a probe has a further field.
