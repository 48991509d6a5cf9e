# api-10: A look-up truncated its reply, and old retries were scored again

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. 352 of 4,000 old payments of 3 kB got a new score, although their records were joined.

## Cause

Beyond the size limit of a reply, `RecordSearch` gave the remaining keys no records, which means that they have none.

## Fix

A reply omits the keys that do not fit, and `RecordFinder` asks for them again. It fails with `UNAVAILABLE` if one key has over 16 MiB, or if it is incomplete after 64 MiB.

## Test

`JoinClusterTest.aLookUpBeyondTheSizeOfOneReplyFindsEveryRecord`. Before the fix it found 29,110 of 120,200 keys.

## Cost

`join.find-records` has version 2. A large look-up takes several round trips.
