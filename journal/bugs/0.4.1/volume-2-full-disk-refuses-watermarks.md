# volume-2: a full disk refused the watermarks that would free it

- **Found by** a model tester, on running clusters.
- **Symptom.** A silent source postponed expiry until the log stopped. When it returned, every watermark and score got 503, with 256 MiB free. A peak of traffic did the same when `retention` equalled the longest window.
- **Cause.** The log had one limit for all data, and expiry waits for a logged watermark. Its last file, of up to 64 MiB, was released only once it had a successor, and counted in full towards the join's reserve.
- **Fix.** [`DiskBudget`](../../decisions/disk-space.md#one-budget) gives labels, and then watermarks and tombstones, space beyond that of predictions. The log allocates files of 1 MiB from it. The join's reserve counts only what is not truncated.
  A replica tells its peers what it still accepts, and a writer without a group for predictions sends the rest to [a group that accepts it](check2-2-closed-group-refuses-watermarks.md).
- **Why labels too.** A watermark is logged only after the labels of its call, and a source that returns has a backlog of them.
- **A second cause,** which only the real run showed. With the watermarks accepted, scoring was still down 30 s later: expired files are deleted after a checkpoint, and a partition without new entries writes one every 30 to 60 s. On a full disk it now does so every 6 to 12 s.
- **Not chosen.** Replicas could refuse labels by stream, but tombstones share that stream, and another kind of stream would need a new protocol. So the writer refuses labels, by its peers' reports.
- **Tests.** `FullDiskTest.aSilentSourceReturnsWithItsLabelsAndWatermark` and `labelsLeaveSpaceForAnErasureAndAWatermark`; `CheckpointPolicyTest.aPartitionOnAFullDiskIsNotIdle`.
- **Cost.** `SyncReply` has two more components. Release 0.4.0 ignores them, and counts as accepting nothing once it is not writable, as before.
