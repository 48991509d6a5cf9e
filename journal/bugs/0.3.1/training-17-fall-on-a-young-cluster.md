# A real fall was held on a young cluster (training-17)

Found by `CalendarRun` (seed 204). Fraud fell on day 24, and the level was held at twice the truth until the run ended on day 45.

**Cause.** The hold fixed a baseline that had one weekly file of the second source. That file's sampling error limited every later comparison: the source showed 0.47 of its labels, at 3.8 standard errors, and 4 are needed.

**Fix.** A short baseline extends to the start of the hold, for each source without a finding. A change that has entered it can only make a confirmation harder.
The level follows on day 36, after the first file with many labels of the changed payments.

**Rejected by reasoning.** A lower threshold would help this seed, and not one whose baseline has no file.

**Test.** `CalendarTrafficTest.followsAFallOnAYoungClusterOnceAWeeklyFileShowsIt`.

**Cost.** During a hold on a young cluster, a second source's own fault needs more labels to be named. A weekly second source still takes up to two weeks, not ten days.
