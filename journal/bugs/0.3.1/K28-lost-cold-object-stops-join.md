# K28: One lost cold object stops the join

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. A label needed a deleted object, and `declare-data-lost` gave nothing up.

## Cause

`PartitionRunner` repeats the cut for as long as the read fails.

Backups failed too, since they copy every object that a checkpoint names (admin-5).

## Fix

Each joiner remembers the objects that a read or a listing did not find. `declare-data-lost` makes the owners read those again, and gives up only what the bucket then says does not exist. The keys are committed in the partition's checkpoint pointer, with a new epoch, so every replay lacks the same rows. The store takes their blocks for absent, downloads the rest of the file and uploads it again. No checkpoint names the lost object after that, so backups work again. Before that, a backup reuses an earlier one's copy of the object.

Giving up the whole file was rejected: it has up to 512 objects.

## Test

`ColdStorageTest.declaringDataLostGivesUpALostObject`, which failed before the fix, `declaringDataLostSparesAnObjectThatIsUnreachableOrHasReturned`, and `ColdBlocksTest.aLostObjectCostsOnlyItsOwnRows`. The tester's script passes.

## Cost

Format version 2 of the partition's record. As when a whole partition is given up, the cuts since its checkpoint are replayed without the lost rows. One call gives up at most 256 objects for each joiner.

A lost payment that is scored again counts twice: see [K28b](K28b-lost-payment-counts-twice.md).
