# X11: Alias conflicts beyond 64 are not reported

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. One alias with 101 ids had 64 conflicts in the listing.

## Cause

`AliasTable` bounds an alias's value, which is decoded whole.

## Fix

The value keeps its bound. A merge or a listing that finds further ids moves them to a second table, in which each has its own key. Storing an alias still reads nothing. The listing reads that table last, and skips the ids that the first one has.

## Test

`RepeatedIdTest.everyConflictOfAnAliasIsReported`, which failed before the fix, and `theConflictsOfAnAliasAreListedOnceThroughRedeliveriesMergesAndSplits`. The tester's script passes.

## Cost

A new kind of file, `conflicts`, in format version 7 of the manifest. Conflicts that an earlier release dropped are not recovered.
