# review-5: a partitioned coordinator suppressed alerts

Found by an independent tester, which is a model. The join was 243 cuts behind, but a partitioned coordinator still exported 0, and the alert takes the
minimum.

## Cause

`ClusterMetrics` exported the last value of each state entry indefinitely.

## Fix

A node that has had no controller for 4 s exports NaN for them. Ages, the two counters and `under_replicated`, which the node raises itself, keep their
values. The lease was not used: it lapses in every failover, which would restart the alerts' timers.

## Test

`StaleStateTest.aPartitionedCoordinatorExportsNoOutdatedLag`, which failed before the fix.
