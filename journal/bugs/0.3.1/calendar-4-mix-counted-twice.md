# calendar-4: a change of the mix just before a retirement was counted twice

- **Found by** `CalendarRun`, seed 407.
- **Symptom.** A false `feed_changed` lasted to the end of the run on day 53.
- **Cause.** A retirement makes `TrafficMix` replace its reference at once. A merchant had left two days before, and still had 2% of the sampled payments and most sampled frauds.
- **Fix.** Within a week of a change of the mix, a reference uses the newer half of the payments, from which the factors came, and keeps the former merchants' strata. That seed had no `feed_changed` in 30 days.
- **Test.** `CalendarTrafficTest.namesNoSourceIfAFeatureIsRetiredJustAfterAMerchantLeaves`.
- **Cost.** Such a reference has half the rows.
