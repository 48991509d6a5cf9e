# state-71b, state-71c: a join that was stuck by a partition blocked old payments

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** independent testers, which are models, as the rest of [state-71](state-71-faulty-coordinators-block-old-payments.md). A model then ran 30 faults of disks and links in the simulator.
- **Symptom.** New payments beyond the retry horizon got 503 for 2 minutes, although no cut could be joined.
- **Cause.** Every node answered the scorer, so the join looked slow.
- **Fix.** The diagnosis of [state-82](state-82-stalled-joiners-block-old-payments.md) also names how many given peers a node cannot exchange calls with. The controller's wait for the archive counts too, once every cut is joined.

| Fault | Now |
|---|---|
| No joiner can call a scorer | Down. On nine real nodes, the payments of the first 9 s got 503 |
| The coordinators cannot reach each other, or two accept no connection from the others | Down. Those of the first 12 s got 503 |
| Cuts wait for the archive | Down after 10 s, in the simulator |
| The scorers cannot call the joiners, or the controller cannot call the joiners or the scorers | Unchanged: 503 while it lasts. Cuts are joined, so the join is up, and rule 2 forbids a score without a look-up |

- **Tests.** The cases `joiner-calls`, `coordinator-links` and `archive` of `RetryScenarioTest.oldPaymentsAreScoredWhileTheJoinCannotRecover` fail without the fix.
- **Cost.** That of state-82.
- **Open (state-71b).** A fault that no node detects, as on ZooKeeper's ports alone, still takes 2 minutes. A shorter limit would bring back [state-61](state-61-slow-join-counts-as-down.md), whose restarts took 82 s.
  `oldPaymentsAreScoredSoonAfterAnUndetectableFault` is expected to fail. It injects the fault that `whileTheWholeClusterRecoversSlowly` ends after 40 s, so both cannot pass.
- **Open (state-71c).** A single joiner that reaches no scorer loses its partitions after 15 s without progress, then reports no problem, and gets them back. Cuts are joined in between, so the join is up. On nine real nodes, old payments got 503 for 12 s of every 23 s.
  The joiner should stay unavailable until it reaches a scorer; that was not attempted. `oldPaymentsAreScoredWhileOneJoinerReachesNoScorer` is expected to fail.
