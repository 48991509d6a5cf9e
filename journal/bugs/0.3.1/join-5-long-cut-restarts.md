# join-5: A long cut restarted on one joiner after another

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. One partition needed over 15 s for a cut while other traffic arrived, and partitions moved up to 92 times. Another tester saw the same moves after the loss of a joiner during a label replay.

## Cause

`CutFeed` gives the other partitions no work while one fills its backlog or replays. `JoinerMonitor` took their idle loops for stalled. A long batch of entries, a merge inside a cut and the syncs of a checkpoint recorded no progress either.

## Fix

Idle loops are probed whenever the feed delivers or waits for a partition, and no longer only during an exchange. Those three long steps record progress. A loop that does not run, and a feed that gets no input for 15 s, are still stalls.

## Test

`JoinClusterTest.partitionsThatWaitForTheReplayOfAnotherDoNotMove` and `RepeatedIdTest.aLongBatchOfEntriesCountsAsProgress`. The first passed without the fix on the simulator's two processors, where every loop also has a replaying partition. The bug needs a loop that has only waiting partitions, so the test sets 16.

## Cost

None.
