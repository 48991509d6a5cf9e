# learning-42, recent-1: the level after a retirement rested on served scores

- **Found by** two independent testers, which are models. The fix of calendar-3 caused the first, and its first fix the second.
- **Symptoms.** After an irrelevant feature was retired, scores were about four times the fraud rate (learning-42). If a fixed rule caused most declines, retiring the feature behind the others halved the scores (recent-1).
- **Cause.** `RetirementShift` took a pinned model's inflated scores of declined payments for the effect of the retired feature.
- **Failed attempt.** It was skipped if trees on the remaining features predicted most declines. That caused recent-1, and missed a pinned model that declines by a log-only feature.
- **Fix.** It uses no served score. The learner keeps its last forest from before the retirement, and the shift restores at most what that forest loses when declined rows get the retired values of approved ones.
- **Tests.** `RetirementShiftTest`.
- **Cost.** One more forest in the checkpoint. A feature that is retired before the first fit gets no shift.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
