# K29: Exports of large records filled the joiners' heaps

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. 24 slow exports of records of 2 MB stopped joiners that had 512 MiB.

## Cause

`ScanCursors.checkCapacity` charged every cursor 2 MiB, and admitted at least 16 for each store.

## Fix

A cursor over examples is also charged four of its schema's largest records. The case then passed once, but a heap still reached 94% and was collected, so the margin is small. So the records are now also charged against the node's real budget, without the minimum of 16 cursors; a store always admits one export. A reply with one page of each partition could also exceed a peer message, so `ScanReader` divides its request by the schema's largest record. Other memory that grows with the largest record (K70) was not examined.

## Test

`JoinClusterTest.admitsFewerExportsOfLargeRecords`, and `aReplyWithLargeRecordsOfManyPartitionsFitsInAMessage`, which fail without the fixes.

## Cost

Fewer concurrent exports of large records: 1 to 4 in place of 16 at the limits, depending on the heap.
