# join-6: Labels for an id with many uses stopped the join

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. One batch labeled each of the 50,000 uses of an id, and no cut was joined in 240 s.

## Cause

The id index has no times, so each label and each record read every use of its id.

## Fix

`UseFinder` caches the times of an id once a search reads more than 8 rows, and then reads only the nearest three. The search for labels to move no longer reads the payload of cold blocks.

## Test

`RepeatedIdTest.anEntryReadsOnlyTheNearestUsesOfItsId` counts disk reads, and failed before the fix.

## Cost

The cache may take as much heap as a partition's write buffers, or about 24 bytes for each use of one id if that is more.
