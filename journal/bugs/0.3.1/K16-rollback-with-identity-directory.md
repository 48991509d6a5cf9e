# K16: a log disk that went back was believed

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by** an earlier review, and shown by an independent tester; both are models.
- **Symptom.** A barrier passed acknowledged labels while their only other holder was unreachable.
- **Cause.** The position that exposes an older disk was saved up to 300 ms after the acknowledgement.
- **Fix.** Each commit syncs its position to `log-position` before it is acknowledged.
- **Wrong at first.** That sync was rejected unmeasured, as too slow for scoring. Commits wrote the position without a sync, and only labels with two copies waited 20 to 40 ms for one. After a power loss and a rollback of under 300 ms,
  `flush` still omitted acknowledged predictions. The measurements below replaced both mechanisms.
- **Rejected.** A sync in parallel with the log's: after a power loss every intact disk could look older. A sync only while a member is down: that takes two failed exchanges to notice.
- **Left.** Appends between a start and the end of its scan of the log.
- **Impossible.** If the identity directory goes back too, the two reachable members have exactly the disks of a run in which the third was lost and one of them restarted. Watermarks must go on
  in that run, so they do in this one ([K2](K2-forked-history.md) has the argument in full). Nothing is deleted: the appends join a later cut when their holder returns.
- **Tests.** `DiskLossTest.detectsOlderDiskThatLacksOnlyTheLastCall`, `detectsOlderDiskThatLacksTheLastLabelsAfterAPowerLoss`, `detectsOlderDiskThatLacksTheLastPredictionsAfterAPowerLoss` and `detectsOlderDiskAfterAPowerLossThatFollowsTheThirdMembersAtOnce`, which failed before the fix.
  `detectsOlderDiskWithOlderIdentityDirectory` is expected to fail.
- **Cost.** A second fsync in each commit, so the identity directory's device is on the scoring path. A replica whose identity directory blocks writes acknowledges nothing.

Three alternating runs on 32 idle cores and one disk, at 40,000/s. A slower disk was not measured.

| p99 in ms | Without the sync | With it |
|---|---|---|
| `bin/benchmark log DIRECTORY --seconds 8` | 5.1, 5.2, 5.2 | 5.6, 5.5, 5.4 |
| The same beside a writer that syncs 8 MiB and pauses for 100 ms | 7.6, 6.1, 6.5 | 6.8, 7.7, 7.4 |
| `bin/labeljoin bench --connections 200 --pending 300000 --seconds 20` | 10.5, 11.0, 10.5 | 11.3, none, 11.1 |

The first two rows are of a prototype that only added the sync. In the last, the CPU time per authorization was 67 to 73 µs without it, and 74 to 76 µs with it.
The run without a figure was stopped at a limit of 100 s, for a cause that is not known. The others took 65 to 69 s, and one without the sync 90 s.
