# learning-91: a second retirement lost the level that the first had kept

- **Found by** an independent tester, which is a model.
- **Symptom.** The feature that decided declines was retired, and another one over a day later. Scores fell to between a third and a half of the fraud rate.
- **Reproduction.** Three nodes imported 30 days, in the last 27 of which the risky device was declined. `device` was retired after two live days, and an irrelevant feature 30 hours later. The worst 6 hours from 12 hours after that had a ratio of 0.21.
  Three runs without that history did not show it, since the fit then finds the level itself.
- **Cause.** `RetirementShift` kept one former forest, and took its reference rows from before the newest retirement. That forest lacked the first feature, and those rows had no declines, so the shift became 0.
- **Fix.** The learner keeps a forest for each retirement, with the features that were retired by then. The shifts apply oldest first, so each adds only what is still missing. The same run had 1.00 to 1.06.
  Retirements within a day no longer count as one, since that also moved the reference rows past the declines.
- **The same mistake elsewhere.** `TrafficMix` compared counts of retired features, like [learning-81](learning-81-restore-hides-a-retirement.md). That did not cause this bug, since a second retirement changes the count. But it missed a retirement beside a restore, and then estimated a factor of 0.002 for an unchanged mix. It now compares the features. This was shown only in a unit test.
- **Tests.** `RetirementShiftTest.keepsTheLevelAfterASecondRetirement`, which had 0.39 of the fraud rate with a gap of 48 hours, and `TrafficMixTest.retiringAFeatureWhileRestoringAnotherIsNoChangeOfTheMix`.
- **Cost.** The checkpoint has one more forest for each earlier retirement, until 1,000 sampled frauds follow it. The component `formerFit`, which no release stored, became `formerFits`, and its line in `stored-formats.txt` was replaced.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
