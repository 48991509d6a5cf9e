# erasure-6: a large erasure looked like a fault of the slow sources

- **Found by** a model. It was a known issue, with a test that was expected to fail.
- **Shown.** On three processes, 60% of the last 20 days' payments were erased. The status then had `feed_changed` on 9 of 10 days, and now on none, in one run each.
- **Cause.** An erased payment stayed in the gate's count of its day, while its later labels were discarded.
- **Fix.** `LabelHistory.removePayments` subtracts the erased payments, and the same share of their day's earlier labels. The change of an erasure does not say which labels were theirs.
- **Rejected, by reasoning.** An exposure that falls from the erasure's day on needs a new component in the gate's state.
- **Test.** `GateLimitsTest.erasingRecentPaymentsNamesNoSource` replaces the test that was expected to fail, with its bounds. That one never told the gate of the erasure.
- **Cost.** Erasing mostly frauds, or none, still changes the later labels per payment.
- **Not changed.** The payments that `declare-data-lost` gives up stay in the counts. Their later labels are unmatched, which was not measured.
