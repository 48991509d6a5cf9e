# history-8: A record was dropped if the first record of its id had expired

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. With `retention: 12h` and `dedupe_window: 24h`, a second record of an expired id got 200 from `/v1/score` and then 404 from `/v1/predictions`.

## Cause

`CutApplier.applyAttempt` took the record for an attempt of the expired row, and stored attempts only for live rows. `HistoryReader` also hid a stored attempt as soon as its row expired.

## Fix

The record is stored as an attempt that no example carries, and is shown until its own expiry. Annotations and attempts now stay for one `dedupe_window` after their row expires, as the row already did.

Making the record a new prediction was considered and rejected: a retry would then give one payment a second example.

## Test

`ExpiryBoundaryTest.anAttemptIsKeptUntilItsOwnExpiry`, which failed before the fix. The reference `NaiveJoin` had the same mistake, and was corrected.

## Cost

One more `dedupe_window` of annotations on disk. The store's manifest has format version 7. Rows that had expired before the upgrade may have lost their annotations, so a record of such an id is a new prediction.
