# state-13: a rollback had no effect after a correction of the clocks

- **Found by** an independent tester, which is a model.
- **Symptom.** `models rollback` ran while every zone was two hours ahead. Repeated after the correction, it exited with 0, and the rejected version still scored. After a step of 630 s, another rollback was 562 s late.
- **Cause.** The check for a repeated command accepted a version that was not effective for hours. `models pin` and `models import` had the same check. And a version counted as from an undone step only if it was over 10 minutes ahead.
- **Fix.** A version that is further ahead than any publication's lead, 8.5 s with the skew, neither satisfies a command nor delays its successor.
- **Test.** `VersionClockTest.aRollbackAfterAStepIsUndoneTakesEffectPromptly`, whose two cases failed before.
- **Cost.** None known.
