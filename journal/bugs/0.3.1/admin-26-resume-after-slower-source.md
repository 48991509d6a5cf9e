# admin-26: `models resume` after a change of delays serves a skewed model (partly open)

- **Found by** an independent tester, which is a model.
- **Symptom.** The quickest source became five days slower. After `models resume` on the fourth day, the ratio fell to 0.05, and was below 0.25 for two or three days.
- **Cause.** The command dropped the anchor at once, but the learner sees the new delays only as the next windows close. Until then it loses that source's share of the early labels, which is nearly all.
- **Fix.** Even if the accepted fall is real, the other sources' fraud remains. The gate keeps its former reference until it has a new baseline, or the longest window has closed on the change.
  Meanwhile it limits the fall to their share, scaled by their labels since the change, with the usual tolerance of 1.3. A second `models resume` ends that too.
- **Result.** In three runs of `CalendarRun`, changed so that the source with 30% of the fraud becomes five days slower, the days had 0.24 to 0.53 where the learner had 0.01 to 0.14. One day before a weekly file had 0.02.
- **Failed attempt.** A prior that the other sources are unchanged gave at least 0.41, but caused [learning-71](learning-71-accepted-fall-is-postponed.md).
- **Rejected.** Keeping the whole correction would postpone a real fall that the operator has accepted.
- **Open.** Slower labels equal less fraud until they arrive (`IndistinguishableCausesTest`), so the accepted source's own share is still lost for those days. While no other source has labels since the change, everything is.
- **Tests.** `AcceptedFeedsTest`. `GateLimitsTest.acceptingSlowerLabelsOfTheOnlySourceKeepsTheLevel` is expected to fail.
- **Cost.** The gate stores one more anchor for up to three weeks.
