# Weekends stopped publishing (user-7, K34)

Found by an independent tester, which is a model. `feed_silent` came on every weekend, or lasted into the week.

**Causes and fixes.**

- Monday's reports counted as a backfill, so the weekend was never learned. A backfill now needs label times that the watermark had passed.
- A feed without fraud labels waited for labels that never existed. Its hold now ends when it resumes.
- A baseline of working days alone is above the week's rate, so 80% was never reached (12 days of holds in `CalendarRun`, seed 118). The expectation now allows for that.

Both scripts passed with the first two fixes. The first weekend itself is still held, since an outage has the same labels.

**Tests.** `FeedMonitorTest`: `learnsAWeekendWhoseReportsAreDatedMonday`, `continuesAsSoonAsAFeedWithoutFraudLabelsResumes`, `aFirstWeekendWithoutABacklogEndsWithinTheWeek`.

**Cost.** After a real outage whose labels come with new times, the next one must be twice as long to be detected.
