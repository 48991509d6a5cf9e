# core-66: old retries changed while a flush waited for a replica group

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** Two members of a group were down, so flushes waited while cuts were joined. A joiner's pause of 3 s then changed up to 25 of 60 old retries.
- **Cause.** After 10 s without a flush the join counted as down, as in [state-61](state-61-slow-join-counts-as-down.md).
- **Fix.** That of state-61: each joined cut restarts the count.
- **Test.** `RetryScenarioTest.whileAJoinerIsPausedAndFlushesWaitForAGroup`, which fails without that. The tester's script passes.
- **Cost.** Until a second member returns, an old payment without a joined record gets 503.
