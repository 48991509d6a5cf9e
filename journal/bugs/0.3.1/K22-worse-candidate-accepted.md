# A worse model was accepted after 8 refusals (K22)

Known from the project's own documents. The comparison with the former model has since been [deleted](../../decisions/imported-history-and-stale-models.md), with these tests of it.

**Cause.** The ninth candidate passed whatever its loss, so that an outdated model could not serve for good. Without new data it was the very candidate that had been refused 8 times.

**Fix.** After 8 refusals a candidate must be significantly better on some newest part of the held-out rows, which is what an outdated model looks like. A candidate that is no worse passes as before.

**Tests.** `LearnerTest.keepsRefusingAFarWorseCandidate` and `replacesAnOutdatedModelThatIsBetterOnlyOnOlderRows`. `gateRefusesAWorseCandidateForALimitedTime` required that a model of inverted labels be
published. `gateRefusesAWorseCandidateUntilItsLabelsAreCorrected` replaces it.

**Cost.** A refusal has no time limit, and `models resume` does not end it. New examples do.

**Not changed.** The holdout cannot see a change in the newest hours, which is the gate's task. After a rollback it compares with the last accepted model.
