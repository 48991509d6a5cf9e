# skew-5: a rollback published a model that reads a retired feature

- **Found by** a model tester, from a lead of a design review.
- **Symptom.** 95% of the payments were declined instead of 1.6%, without a warning.
- **Cause.** Rounds, imports and promotions each had a check of their own, at their start. Rollbacks and pins had none.
- **Fix.** `TrainingRound.requireNoRetiredFeature` is the only check. `VersionPublisher` runs it until it commits a version, and every command runs it before its first step. The serving model may still get a new threshold or tables, since it would serve anyway.
- **Rejected, by reasoning.** The controller could parse each artifact itself, but that would put large files on its loop in every round. The command sends the indexes of the features instead.
- **Test.** `ChosenModelTest.noCommandPublishesAModelThatReadsARetiredFeature`, with the retirement before and during each command.
- **Cost.** Such a rollback or pin gets 409 until `features add` restores the feature. A pin always reads its artifact.
