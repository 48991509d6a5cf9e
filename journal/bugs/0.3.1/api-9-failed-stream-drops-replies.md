# api-9: a failed stream of batches had stored rows without replies

Found by an independent tester, which is a model. After a revocation, the only answer to stored payments was `UNAUTHENTICATED`, which says that
nothing was stored.

## Cause

`GrpcStream.readRequests` closed the stream at any exception, and a closed stream drops later replies. A malformed or oversized message had the same
effect.

## Fix

A failure now ends only the input. `ScoreStream` answers its pending batches, and then sends the status.

## Test

`RevocationTest.answersStoredBatchesBeforeTheStreamFails`, for a revocation and for a malformed message. Both failed before the fix.

## Cost

The status waits for the pending appends.
