# K15b: old requests waited for the failovers of a rolling restart

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** a model that ran the check `operations`. It failed in 4 of 4 runs, at load averages of about 100 to 190 on 32 cores. One run at a load below 50 passed.
- **Symptom.** While the controller's node restarted, retries beyond the horizon got no reply within the check's 3 s. No answer was wrong.
- **Cause.** Since the fix of [K15](K15-old-retry-scored-again.md), such a request waits for its logged answer. A node that got SIGTERM handed over nothing. By the logs, its term timed out
  1.4 s after the signal, and its partitions moved 1.2 to 1.5 s later.
- **Fix.** `RoleHandover`: a stopping node reports that as its joiner's problem, which moves its partitions, and then asks a standby to take over its term. Both are the existing failovers, started early.
  It skips them unless a majority of the coordinators keeps running, and if the cluster has refused the node.
- **Rejected.** Announcing the exit alone. ZooKeeper's election, the term's start and the replay would still add up in one wait.
- **Tests.** `RetryScenarioTest.anOldPaymentWaitsBrieflyWhileANodeRestarts` fails in all three cases without the handover. `aStopOfTheWholeClusterMovesNoPartition` covers the exception. The check is unchanged.
- **Cost.** A node exits after 0.6 to 3.5 s where it took 0.4 to 0.5 s. The limit is 7.1 s.

The table has the longest wait of 20 old payments a second, in each of six restarts on three nodes. The machine was shared, so the rows are not under equal load.

| Version | Waits in seconds | Load average | `operations` |
|---|---|---|---|
| Before | 1.4, 2.3, 2.9, 3.5, 3.5, 1.9 | 132 | See above |
| With the handover | 0.1, 0.2, 1.7, 0.5, 2.3, 1.3 | Not recorded | 4 of 4 passed, at loads of 37 to 76 |
| And 0.6 s between the term's move and the exit | 2.9, 1.9, 1.9, 1.0, 1.4, 1.4 | 114 | 3 of 3 passed, at loads of 113 to 158 |

What remains is ZooKeeper's election when its leader exits. The first two waits of the last row began 12 and 19 s after the signal, presumably when partitions returned to the cold process.
