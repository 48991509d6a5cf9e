# quality-4: a sampled report's `payment_count` was an estimate (partly open)

- **Found by** a model that tested 0.4.0: 841,148 for 840,000. The feature statistics had the same mistake.
- **Cause.** It was the sum of the sample's weights.
- **Fix.** From protocol version 6 on, the joiners count the period while the scorer estimates (`CountCursor`). A block that lies within the period is counted from its extent. Counts by segment read every record.
- **Open (quality-4b).** A count is abandoned, and the estimate stays, above 64 million keys, or above the sample's limit on records: 8 million of 40 features. Both halves of a split partition share its earlier blocks, so they read those keys.
  A calibration bin's count stays an estimate, since it needs the scores.
- **Rejected, by reasoning.** One half could count a shared block for both, but the halves expire and erase its rows at different times. A count without a limit would take a large cluster's report past its timeout.
- **Tests.** `QualityReaderTest.aSampledReportHasTheExactPaymentCount`, which was expected to fail, and its case by segment; `SampleTest`, with splits, erasures, retries and cold blocks; `PredictionCountTest` for the protocol version.
  `SampleTest.aTotalReadsOnlyThePeriodsEndsAfterASplit` is expected to fail.
- **Cost.** One more scan, or two with `by`. Three nodes on 3 shared cores reported on 4,000,041 of 5 million payments of one feature, and every count was exact; before, the total was 3,995,891.
  With the new estimator too, the median of four reports took 5.4 s against 4.8 s, and 7.0 s against 7.3 s by merchant. One by deciles took 10.4 s against 6.6 s. The builds ran one after the other. Cold blocks and split partitions were not timed.
