# check2-4: `erase` waited for copies of aggregates that were deleted

- **Found by** a model tester, on running clusters. It was a regression of the fix for [volume-1](volume-1-aggregates-fill-the-disks.md).
- **Symptom.** With one aggregate and 230 MiB free on each disk, `erase` did not return. Jobs run one at a time, so a second one erased nothing.
- **Cause.** A job ends once two copies of each slot report its cut as applied. A copy that was deleted for lack of space refused that call.
- **Fix.** A deleted copy reports the joined cut. That is a lower bound of what its later values reflect: a rebuilt copy is a new incarnation, and answers only after it has applied a flush that follows its start.
  Requests still get no values from it.
- **Not chosen.** The controller could skip the wait while the status has `aggregates_disk_full`, but that reason names no slot, and other slots may still serve the erased rows.
  Starting the next job during the wait would free space, but no command would return.
- **Test.** `EvictedCopyTest`, with two and with three full disks. It also checks the counts after the rebuild.
- **Cost.** `GetAggregateCut` returns the joined cut instead of 0 while the copies are deleted. No message changes. A job still waits while two copies of a slot are down or out of sync.
