# disk-2: erased rows stayed in aggregates that had no space for a merge (partly open)

- **Found by** the model that fixed [volume-1](volume-1-aggregates-fill-the-disks.md) and [volume-2](volume-2-full-disk-refuses-watermarks.md), by reading. The ID has two limits of a full disk.

## Erased and expired rows: fixed

- **Cause.** Rows leave a copy's files only in a merge of all runs, which needs as much space again, and waited for it without a limit.
- **Fix.** If that merge is overdue and does not fit, the copy is emptied and rebuilt from the join. A slot's copies take turns, one in each sweep period (1/64 of the retention, and at most a day).
  A copy leaves out one turn if a peer is not in sync. So a row stays for at most 7 periods, within the deadline of 8.

| Option | Verdict |
|---|---|
| Take every turn | The first draft. While a zone is down, values would be missing at once |
| Always wait for both peers | One lost zone would keep erased rows past the deadline |
| Merge in place, deleting the inputs in pieces | Not built. It needs another file format, and a crash would still end in a rebuild |

- **Test.** The three cases of `FullDiskTest.erasedRowsLeaveACopyThatHasNoSpaceForAMerge` fail without the fix. Its first version kept the free space constant, so the emptied copy never got its own space back, and was evicted.
- **Real processes.** Three nodes had a run of 42 MiB each, and 34 MiB to spare. They were rebuilt 30 s apart, one period, and the last earlier file was gone 70 s after `erase`. None of 1,737 replies lacked its value.
- **Cost.** On such a disk each copy is rebuilt every three periods, which is three days with the defaults. If a peer is still away at a copy's second turn, values are missing during that rebuild.

## A long backlog of labels: open

A source's watermark may be logged only after its earlier labels, and only that watermark lets predictions expire. Labels have 64 MiB beyond the limit of predictions. No reserve holds every backlog,
and each other exit breaks a promise: a label that is acknowledged must be stored, a watermark may not overtake one, and no prediction expires before it has its examples.
Deleting the aggregates already comes first. `erase` or more space ends the wait. `FullDiskTest.aSilentSourceReturnsWithALongBacklog` is expected to fail.
