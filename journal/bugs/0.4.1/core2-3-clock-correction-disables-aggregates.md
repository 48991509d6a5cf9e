# core2-3: after a correction of the clocks, every aggregate was missing for hours

- **Found by** a model tester. Every machine's clock was 8 hours ahead, and was corrected. Current payments then got no values, also after a restart.
- **Cause.** A copy deletes the rows that no request from two retry horizons before its cut's time needs, and answers no earlier request. A cut's time never goes back, so it stayed 8 hours ahead.
- **Fix.** The cluster's clock bounds that time too, in steps of a quarter horizon, so that the copies still share their scans. A copy whose earliest request time is ahead of a confirmed clock may have deleted needed rows, and is rebuilt from the join.
- **Test.** `AggregateClockTest` failed for 3, 8 and 100 hours before.
- **Cost.** All copies are rebuilt at once after a correction by over two horizons, which is 2 hours on a wall clock. Values are missing meanwhile, and count in `aggregate_missing_share`.
- **What remains.** After a correction by one to two horizons, requests that are already some minutes old lack values for up to an hour, and no metric counts those.
