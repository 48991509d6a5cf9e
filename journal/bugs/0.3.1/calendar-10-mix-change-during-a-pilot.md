# calendar-10: a change of the mix during a pilot causes a false hold (open)

- **Found by** `CalendarRun`, with seed 716.
- **Symptom.** `feed_changed` on 21 days. The gate served up to 1.73 of the fraud rate where the learner had 0.89.
- **Cause.** Not established. A pilot's 60 payments a day are probably too few for `TrafficMix` to date the change.
- **Fix.** None was tried.
- **Test.** `CalendarTrafficTest.isCalibratedAfterTheMixHasChangedDuringAPilot` is expected to fail.
