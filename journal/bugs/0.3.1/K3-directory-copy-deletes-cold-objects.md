# K3: A copy of the directories deleted the original's cold objects

## How it showed

It was a documented limit. An independent tester, a model, showed it on release 0.3.0: an older copy of a cluster ran for a minute, and deleted 12 of 12 objects of the original.

## Cause

`ColdReferences.isGarbage` took every upload below its own checkpoint's cut for its own. A copy has the same cluster id, and uses the same cut numbers again.

## Fix

Each key names an `UploadOrigin`: a random id of the controller's term, and the count of its commits. The metadata keeps the last origin of each term. A pass that finds an unknown origin deletes nothing, since the other copy may also name the older objects, and reports it in the status. A restore adds the origins of its files.

This cannot protect keys from before the upgrade, or a shared object while the other copy has uploaded nothing to that partition (K3b).

## Test

`ColdStorageTest.anOlderCopyOfTheClusterDeletesNoObjectOfTheOriginal`, which failed before the fix, and `ColdReferencesTest.isForeignAfterTheLastKnownCommitOfItsTerm`.

## Cost

With cold storage, one small metadata value for each term, which is never deleted and is written with each commit of a partition. `join.list-partitions` has version 2. Expired objects stay until an operator removes the foreign ones.
