# policy-1: the decline rate drifted while training was paused (partly open)

- **Found by** a model that checked 0.4.0. Every rollback pauses training.
- **Cause.** The check of the threshold was switched off during a pause.
- **Fix.** That condition is deleted. The same model is published again, as during a pin.
- **A regression** (v7-2), which a model tester found before the release. New merchant tables shared that condition, so a round in progress could publish them after a rollback. They check the pause again.
- **Test.** `DeclineRateTest.followsADriftOfTheScoresWhileTrainingIsPaused`.
- **Cost.** Under `--decline-rate`, `model_version` can rise during a pause. `sha256` stays.
- **Open** (policy-1b). A model with few distinct scores has no threshold that gives the rate, and [rule 15 allows no other](../../decisions/exploration.md) way to divide a tie. `ThresholdFitTest.aModelWithFourScoresDeclinesTheRate` is expected to fail.
