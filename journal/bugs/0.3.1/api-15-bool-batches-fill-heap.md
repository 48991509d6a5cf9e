# api-15: two valid batches of bool features stopped a node

Found by an independent tester, which is a model. Batches of 10,000 rows and 1,600 bool features made a node with a heap of 512 MiB exit with 70.

## Cause

`BatchColumn` expanded each value to a `long`, in an array that doubled, so a message of 16 MB took 200 MiB that no budget counted. Small integers and
string lengths expanded alike.

## Fix

A column keeps its values in their wire encoding and reads them through a cursor. The reader keeps at most 2 MiB of feature buffers for the next
batch, by their capacity and not by the last message's size.

## Test

`PaymentBatchFuzzTest.decodesBoolColumnsWithinTwiceTheMessageSize`, which failed before the fix.

## Cost

Each value is decoded twice: to count it, and to read it. That was not measured.
