# api-5: a valid stream ended with INVALID_ARGUMENT after its half-close

Found by an independent tester, which is a model. Concurrent bulk loads with `wait_on_overload` lost their remaining batches.

## Cause

`GrpcStream` inferred a truncated message from a buffer that was not empty although `acceptsMessage` was true. Another event loop can change that
value between two calls.

## Fix

The stream asks its `MessageReader` whether the buffer starts with a complete message.

## Alternatives and mistakes

The first version of the test passed on the old code: its call was busy for one check, and the reader makes two.

## Test

`GrpcStreamTest.deliversAMessageThatIsBufferedAtTheHalfClose`.

## Cost

None.
