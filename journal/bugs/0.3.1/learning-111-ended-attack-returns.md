# learning-111: an earlier retirement restored the level of an attack that had ended

- **Found by** an independent tester, which is a model.
- **Symptom.** An irrelevant feature was retired during an attack. After the attack, the feature that had decided its declines was retired, and scores rose to over 3 times the fraud rate. The fix of learning-91 had caused that.
- **Cause.** The first retirement's former forest was credited with the declines of every feature that is retired now.
- **Fix.** A former fit restores only the share of its own features. The tester's script then had ratios of 1.18 to 1.34 and of 0.99 to 1.00 on its two seeds, and learning-91's case had 0.87 to 0.93.
- **Open (learning-111b).** If the first feature decided declines too, its prior outlasts that attack. A unit test gives 1.87.
- **Tests.** `RetirementShiftTest.anEarlierIrrelevantRetirementDoesNotRestoreTheLevelOfAnEndedAttack` failed before the fix. `followsTheEndOfAttacksOnBothRetiredFeatures` is expected to fail.
- **Rejected.** Swapping only the fit's own features, which loses level if both features decided declines.

The mean score over the fraud rate, on one seed of a unit test:

| Features under attack | Attacks that end | Before | Rejected fix | Fix |
|---|---|---|---|---|
| The second | The second | 1.76 | 1.11 | 1.11 |
| Both | None | 0.91 | 0.77 | 0.91 |
| Both | The second | 1.04 | 0.64 | 0.84 |
| Both | Both | 2.15 | 1.33 | 1.74 |

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.

learning-111b stays open. `followsTheEndOfAttacksOnBothRetiredFeaturesWithin1500Payments` has the original bounds, is expected to fail, and gives 2.67. About 16 frauds show the fall, which is too few for a split on time.
Without the daily mix of imputed declines it gives 2.23, and two other cases fail. Even the plain rate of those payments has a standard error of 25%.
