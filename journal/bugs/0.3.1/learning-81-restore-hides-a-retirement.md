# learning-81: restoring another feature hid a retirement

- **Found by** an independent tester, which is a model. The fix of recent-1 caused it.
- **Symptom.** One feature was restored and the one behind the declines was retired, between two fits. The ratio was 0.32 to 0.41 for three days.
- **Cause.** `RetirementShift.FormerFit` detected a retirement by the count of retired features.
- **Fix.** It also tests whether the serving forest reads a retired feature.
- **Test.** `RetirementShiftTest.keepsTheLevelIfAnotherFeatureIsRestoredAtOnce`.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
