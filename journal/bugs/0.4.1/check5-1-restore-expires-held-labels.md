# check5-1: a restore expires held labels by the backup's retention (open)

- **Found by** a model that tested the fix of [ops-5](ops-5-restore-expires-by-the-earlier-retention.md). The retention went from 12 hours to 30 days after the backup. 20 frauds that waited for their aliases became unmatched, and an early cut got 410.
- **Cause.** That fix holds only `Expiry.time`. Held labels, cuts, versions and policies follow the cut's time. So the predictions now survive without those labels, where 0.4.0 deleted both.
- **Not tried.** `CutSummary.expiryLag` would hold the join's deletion time without a new format. But a constant deletion time changes the lag in every cut, and `CutTable` keeps each change in its manifest. The controller's own expiry reads `time`.
- **Test.** None.
