# api-11: Parallel HTTP exports filled a scorer's heap

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. 32 shards of an export with 300 bool features caused an `OutOfMemoryError` with a heap of 1 GiB.

## Cause

A stream was weighed by its string features alone. Batches are bounded in column bytes, and their JSON was 40 times as large.

## Fix

`ScorerApi.acquireStreamPermit` also weighs the ratio of JSON to column bytes.

## Test

`HttpReadTest.admitsFewerStreamsWhoseJsonIsMostlyNames`.

## Cost

Fewer concurrent streams for such a schema, over gRPC too.
