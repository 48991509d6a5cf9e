# review-11: a gap in the cuts rebuilt the aggregates

- **Found by** a model's review of the design. After a restore, a copy that was built up to the backup's cut was built again.
- **Cause.** A copy chooses the end of its next range by arithmetic. A number in the restore's gap is reported as expired, which the copy took for its own lag.
- **Fix.** It then reads up to the joined cut. The join still refuses a range whose start has expired.
- **Test.** `AggregateLifecycleTest.theCopiesKeepServingAcrossAGapInTheCuts`, which failed before.
- **Cost.** None in speed or formats.
