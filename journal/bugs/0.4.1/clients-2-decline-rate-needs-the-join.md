# clients-2: `policy set --decline-rate` failed while the join was down

- **Found by** a model tester, before the release. The fix of [skew-4](skew-4-threshold-fits-old-payments.md) caused it.
- **Cause.** The trainer fell back to its sample only once its scan had failed, after 15 s. The controller's call has 10 s, and the command makes only one.
- **Fix.** `ThresholdFitter` answers with the sample's threshold after 5 s. So that a healthy join meets that timeout, a first fit scores in batches, and after 100,000 rows reads no day that only adds precision.
- **Test.** `DeclineRateTest.aPolicyGetsAThresholdWhileTheJoinsScanDoesNotEnd`. On nine processes with every joiner paused, the command failed with 503 before, and now succeeds, in one run each.
- **Cost.** With a slow join, the sample's threshold serves until the next check.
