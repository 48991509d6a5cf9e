# learning-42: a retirement copied a pinned model's excess into every score

- **Found by** an independent tester, which is a model. The fix of calendar-3 caused it.
- **Symptom.** After an irrelevant feature was retired, scores were about four times the fraud rate.
- **Cause.** `RetirementShift` took inflated served scores of declined payments for the effect of the retired feature.
- **Fix.** It does not apply if trees on the remaining features predict most declines. A pinned model that declines by a log-only feature is not covered.
- **Test.** `RetirementShiftTest.retiringAnIrrelevantFeatureIgnoresAPinnedModelsInflatedScores`.
