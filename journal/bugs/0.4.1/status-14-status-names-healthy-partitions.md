# status-14: the status named a batched source beside a silent partition

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** Every old watermark of a source was named once any of its windows lagged.
- **Fix.** A partition is named for a window only if its watermark is at least half as old as that window's lag. Comparing with the slowest partition was rejected: that one may be too small to hold anything.
- **Test.** `WatermarkWaitsTest.omitsASourceWhoseWatermarksAreAheadOfTheSilentPartition`.
- **Cost.** None for scoring, and no format changed.
