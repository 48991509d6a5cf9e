# Working days made the gate rescale a young cluster (user-2, user-3)

Found by an independent tester, which is a model. False `feed_changed` warnings on Sundays and Tuesdays held right models at 0.5 to 0.7.

**Cause.** Baselines had no weekdays, and any finding enforced an immature anchor within 1.05.

**Fix.** A source with a significant weekly pattern has rates by weekday and delay. The exemption for whole weeks is deleted. An immature anchor is enforced only within the sampling error of its labels.
Both scripts passed once, with their default seed.

**Failed attempt.** Weekday rates for every source have a quarter of the data, and gave a false finding in `aSurgeThatHasEndedLeavesNoFinding`.

**Test.** `CalendarTrafficTest`, with `WORKING_DAYS`. Its case with `LATE_SOURCE` also passes without the fix; those with `FAST_ISSUER` and `PILOT` do not.

**Cost.** A young cluster's held level is looser, and a change in a weekly source needs more labels.
