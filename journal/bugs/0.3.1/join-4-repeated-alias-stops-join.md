# join-4: A repeated alias stopped the join

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. 50,000 held labels named one alias, and a batch mapped that alias to 50,000 ids. No cut was joined in 120 s.

## Cause

Each conflict claimed the held events again, and so read all the entries that the first claim had marked. Each new use of an id did the same.

## Fix

`HeldLabels` remembers a claim that read the overflow table, until the id gets another event. A repeated claim then reads nothing.

## Test

`RepeatedIdTest.theConflictsOfAnAliasDoNotReadItsClaimedEventsAgain` counts disk reads. Its first version passed without the fix: with buffers of 16 KiB, merges dropped the claimed events within the cut. It now has 1 MiB.

## Cost

Up to 4,096 ids in memory for each partition.
