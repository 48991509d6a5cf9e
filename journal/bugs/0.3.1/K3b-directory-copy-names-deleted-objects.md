# K3b: A copy of the directories names deleted cold objects

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. After a restore from copied directories, 40 of 40 live records got 503.

## Cause

A file with expired and live rows is rewritten under a new key, and the old one is deleted. The cluster knows of no copy.

## Fix

An object is never rewritten: only a file whose rows expire within the erasure delay of each other is uploaded. `TimeSplit` first divides any other by its blocks, which already separate late rows from punctual ones. So any copy of the cluster deletes a committed object only once all its rows have expired.

Rejected: keeping replaced objects, which keeps expired records; and leaving every mixed file local, by which one late payment for each file would turn cold storage off.

**Still open:** an object of 0.3.0 that mixes times must be rewritten to erase its expired rows. Keeping it was tried: `anObjectOfAnEarlierReleaseStaysWhileItHasALiveRow` then passes, and
`anExpiredRecordLeavesAnObjectThatHasLiveRows` fails. No design satisfies both, since an object is immutable and the copy knows only its key. The rewritten rows may never return to the bucket, so the copy cannot find them there either.

A copy that is older than a 0.3.0 upload [no longer deletes it](K3c-upgraded-copy-deletes-cold-objects.md).

## Test

`ColdStorageTest.theObjectsOfAnEarlierCheckpointStayWhileTheyHaveLiveRows`, which failed before the fix, and `ColdBlocksTest.anObjectStaysWhileItHasALiveRow`. The tester's script passed then. Since operator-9 it ends with a set-up error, because it deletes `metadata-position` and the nodes refuse that. The first of those tests replaces it. With that file emptied, as the runbook now says, the script passes: 6 of 12 objects had been deleted, and all 40 live records were readable.

## Cost

A mixed file is copied once more for each part that is split from it. A block whose own rows span over a twentieth of `retention`, as after an import in random order, stays on the disks.
