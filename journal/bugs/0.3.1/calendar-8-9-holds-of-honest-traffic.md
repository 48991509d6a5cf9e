# calendar-8, calendar-9: holds of honest traffic that skew the level (open)

Both were found by `CalendarRun`, and have a test in `CalendarTrafficTest` that is expected to fail. No fix was tried.

| Bug | Symptom | Cause |
|---|---|---|
| calendar-8 | During a holiday on a cluster without history, the gate raised a ratio of 1.13 to 1.26 (seed 603) | A holiday looks like lost labels, and the hold's anchor is from the second week, when the level rested on the delay prior |
| calendar-9 | Ten days after a real fall, the ratio was 1.72, and the learner's own 1.32 (seed 613) | The second source is weekly, and confirmed the fall only with its second file |
