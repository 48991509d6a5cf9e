# core-35: a slow failover changed the answers to old retries

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** The node of the controller and of ZooKeeper's leader stopped accepting connections. The failover took 5.3 to 6.4 s on a loaded machine, and from 4.7 s on, old retries were scored again.
- **Cause.** After 4 s without a controller, one failed look-up opened the breaker, although two joiners answered.
- **Fix.** For 10 s after the last joined cut, a failed look-up is repeated while any joiner answers a probe. Why that election is slower was not traced.
- **Same mistake.** Another tester saw changed answers just after a kill of every node. The 10 s therefore also run from the scorer's start.
- **Tests.** `RetryScenarioTest.whileAJoinerFailsOverBesideAnotherFault` and `whileTheWholeClusterStartsSlowly` fail without the fix. The tester's script passed once, which shows little, since it needs a slow election.
- **Cost.** With every coordinator and one joiner down, old requests for that joiner wait or get 503 for up to 11 s, where it was 4 s.
- **Not covered.** After 10 s without a flush the join still counted as down, which became [state-61](state-61-slow-join-counts-as-down.md).
