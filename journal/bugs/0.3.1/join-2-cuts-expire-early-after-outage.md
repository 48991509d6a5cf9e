# join-2: The cuts after a long outage expired early

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. After an outage of 11 minutes, the change feed returned 200 with none of 48,000 rows, long before `retention`. Later, revisions changed from 2 to 1.

## Cause

`CutTable.findFirstCutAt` searches the expiry time of each cut, but a cut has rows up to its clock time. The two differ during an expiry lag.

## Fix

The feed and the deletion use `findFirstCutByClock`, which searches each span of equal lag, since the clock time can decrease. `CutApplier.getArrivalTime` uses the clock time too. `CutClient.checkRetention` had the opposite mistake, by reading: it answered 410 by a step of the wall clocks alone. It now uses the corroborated time, as the feed does.

## Test

`ExpiryBoundaryTest.theCutsOfAnExpiryLagAreKeptForTheRetention`, which failed before the fix.

## Cost

None. Cuts that an earlier release deleted are not recovered.
