# Weekly files and pilots skewed a young cluster (part of K20)

Found by `CalendarRun`. Figures are the mean served score over the true fraud rate.

| Symptom | Cause | Fix | After |
|---|---|---|---|
| With a weekly file, the level fell through each week: 0.55 on day 13, 0.69 on day 20 | The open steps took the reports that wait for the next file for less fraud | `ReportBacklog` keeps the last estimate while late reports are behind their weekly mean | 0.62 and 0.82 |
| 0.68 on day 31 | A payment's share at one window depends on its weekday, and the next step makes up for that. That step had one Monday's rows, or none | `MaturityModel.applyPostponedReports` gives it the pattern that the step before and the fraud rate imply | 0.83 by itself |
| After a pilot, 1.26, or 1.83 with a fall in fraud | 20 closed frauds of the pilot replaced the estimate from thousands of younger ones | That estimate weighs 40 frauds, unless the closed ones contradict it | 1.11 and 1.40 |

**Failed attempt.** One backlog for all steps took the Monday reports of a quick source for a weekly file, and kept the prior too long: 1.55.

**Wrong guess.** I took the second cause for the main one. Fixing it moved day 20 from 0.69 to 0.70.

**Tests.** `CalendarTrafficTest`, with `WEEKLY_FILE WORKING_DAYS`, fails without the first fix (0.70 on day 20) and without the second (0.68 on day 31). `DevelopmentFactorsTest` fails without the third.

**Cost.** The learner's state has format 4, and format 3 is still read. A young cluster's fit has up to four more small forests for each open step. A real fall in late reports reaches the open steps up to a week later.
