# record-6: manifests omitted some erased examples

- **Found by** a model that tested 0.4.0. The change feed delivered 700 examples with 70 positives. Manifests counted 400 and 40 if 300 were erased before the next round, and all of them otherwise.
- **Cause.** A round gets nothing of a row that any of its cuts has erased, so the counts depended on when the rounds ran.
- **Fix.** The change that tells the trainer of an erasure carries the row's outcomes as of the cut before it. Only the manifests' counts use them.
- **Rejected, by reasoning.** Counting those examples in the round's activity: the learner and the gate would get examples without their positives.
- **Tests.** `ErasedPredictionsTest.theCountsOfExamplesAndPositivesDoNotDependOnTheTimesOfTheRounds`, on generated cuts and rounds, and `ErasureTest.manifestsCountTheExamplesThatWereErasedBeforeARound`.
  The first replaces a test that expected the count in the activity.
- **Cost.** One read of a row's deltas for each erased row. The message's layout is unchanged, and release 0.4.0 ignores those outcomes. Earlier omissions stay in the counts.
