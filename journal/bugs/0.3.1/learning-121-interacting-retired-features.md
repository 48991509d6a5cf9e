# learning-121: scores fall after two interacting features are retired

- **Found by** an independent tester, which is a model.
- **Symptom.** An attack was declined by a combination of two features, which were retired 6 hours apart. On three seeds the mean score was 0.34 to 0.37 of the fraud rate, for 30 hours or more. With two independent attacks it was 0.60 to 0.72.
- **Cause.** The fix of [learning-111](learning-111-ended-attack-returns.md) caused the first case: before it, two seeds had 0.73 and 0.86. By reading, the first former fit takes the second feature from approved rows, and the second fit's forest lacks the first feature.
- **Open, and no fix was tried.** That fix stays, since learning-111 had a larger error, of up to 3.4, and needed only one feature that mattered. Features that are retired within a day could share one former fit.
- **Test.** `RetirementShiftTest.keepsTheLevelAfterTwoInteractingFeaturesAreRetired` is expected to fail.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
