# quality-4: a sampled report's `payment_count` was an estimate (partly open)

- **Found by** a model that tested 0.4.0: 841,148 for 840,000. The feature statistics had the same mistake.
- **Cause.** It was the sum of the sample's weights.
- **Fix.** From protocol version 6 on, the joiners count the period while the scorer estimates (`CountCursor`). A block that lies within the period is counted from its extent. Counts by segment read every record.
- **Open (quality-4b).** A count is abandoned, and the estimate stays, above 64 million keys, or above the sample's limit on records: 8 million of 40 features. Both halves of a split partition share its earlier blocks, so they read those keys.
  A calibration bin's count stays an estimate, since it needs the scores.
- **Rejected, by reasoning.** One half could count a shared block for both, but the halves expire and erase its rows at different times. A count without a limit would take a large cluster's report past its timeout.
- **Tests.** `QualityReaderTest.aSampledReportHasTheExactPaymentCount`, which was expected to fail, and its case by segment; `SampleTest`, with splits, erasures, retries and cold blocks; `PredictionCountTest` for the protocol version.
  `SampleTest.aTotalReadsOnlyThePeriodsEndsAfterASplit` is expected to fail.
- **Cost.** One more scan, or two with `by`.
