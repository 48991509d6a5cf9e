# api-14: an OutOfMemoryError hung an event loop's scoring

Found by an independent tester, which is a model. After the heap had been nearly full, every payment on one event loop got no answer while `/readyz`
was 200.

## Cause

Netty logs an error in a task or a handler, and continues. `endScheduled` stayed set, so no append started again. A partial entry also stayed in the
buffer, ahead of the next append.

## Fix

`OutOfMemoryGuard` stops the node with exit code 70 for such an error in a scoring task, a connection's handler or an API worker. Independently of
that, `BatchScorer` truncates a partial entry after any failure, and `UnscoredRows` gives 503 to the rows that were not encoded, at most 64.

## Alternatives and mistakes

Stopping the node for every exception in scoring was rejected: a payment that causes one would stop each scorer to which it is retried.

## Test

`ScoringFailureTest.failsOnlyTheRowsOfAFailedEntryAndLogsNoPartOfIt` and `exitsAfterAnOutOfMemoryErrorOnTheEventLoop`. Both failed before the fix.

## Cost

A node whose API runs out of memory exits, where it sometimes continued.
