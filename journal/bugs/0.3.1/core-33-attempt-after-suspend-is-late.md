# core-33: an attempt just after a suspend counted as late

- **Found by** an independent tester, which is a model.
- **Symptom.** After a suspend of every node for two days, an example carried attempt 0, although attempt 1 followed it by 4 s.
- **Cause.** That of [core-31](core-31-suspend-lowers-watermark.md): the first record's cut had the time from before the suspend.
- **Fix.** The same.
- **Test.** `ClockScenarioTest.anAttemptJustAfterASuspendIsNotLate`, which failed before.
- **Cost.** That of core-31.
