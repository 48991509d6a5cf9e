# ready-1: a scorer that started while the join was down was not ready for 20 s

- **Found by** the model that checked release 0.4.0 [independently](../../runs/independent-check-0.4.0.md).
- **Symptom.** A scorer with aggregates scored, but failed `/readyz` and the gRPC health check, so a load balancer sent it nothing. That breaks promise 5.
- **Cause.** Readiness had two jobs. It also told `cluster start` that the copies had caught up, and a slow election looks like an outage of the join.
- **Fix.** `/readyz`, the health check and the Java client's probe have one rule, which does not wait for the aggregates while the join is down. `cluster start` waits for them by the status,
  whose reason `aggregates_unsynced` now lasts until a started copy is in sync on both sides.
- **The same mistake.** The Java client's probe failed again when the join returned, on all restarted scorers at once, until their copies had caught up. A scorer that was ready now stays so.
- **Test.** `AggregateFaultTest.restartedScorersAreReadyWhileTheJoinIsDownAndAfterItsReturn` replaces the one that was expected to fail. Both of its cases fail without the second fix too.
- **Real processes.** With every coordinator down, three restarted scorers scored after 6 s. They were ready after 10 s, against 25 s on 0.4.0, and stayed so when the join returned.
- **Cost.** After an election that takes over 4 s, a restarted scorer is ready before its copies are. A rolling restart that ignores `under_replicated_count`, against the runbook, can then make values missing.
