# state-11: a restored feature was dropped after the clocks stepped back

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a step of 630 s was corrected, new records lacked the feature's values.
- **Cause:** The first fix of clock-1 moved only a change that was over 10 minutes ahead.
- **Fix:** See `clock-1-retirement-keeps-wrong-time.md`.
- **Test:** `ClockScenarioTest.aFeatureThatWasRestoredAtAWrongTimeIsLoggedAfterTheCorrection`.
- **Cost:** That of clock-1.
