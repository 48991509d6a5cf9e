# learning-112: scores fall after a feature is briefly restored

- **Found by** an independent tester, which is a model.
- **Symptom.** A feature that decided declines was retired, restored 6 hours later, and retired after another 6. The mean score was 0.4 to 0.5 of the fraud rate for 24 to 42 hours.
- **Cause.** By reading, the restoration drops the former fit, and most rows of the second retirement's reference day lack the feature.
- **Open, and no fix was tried.**
- **Test.** `RetirementShiftTest.keepsTheLevelIfAFeatureIsBrieflyRestored` is expected to fail.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
