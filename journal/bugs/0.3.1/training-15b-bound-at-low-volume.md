# training-15b: the bound from label counts held every model of a small cluster

- **Found by** the check `semantics-speed-1`, as a regression of the fix of training-15.
- **Symptom.** No model was published: "the candidate's median score is 0.8091, and no day's labels imply a fraud rate above 0.1400".
- **Cause.** `LevelBound` divided a day's frauds by a fixed minimum of payments, so it understated the rate when every day had fewer.
- **Fix.** That minimum is at most the payment count of the busiest day.
- **Test.** `semantics-speed-1`, which CI runs. It failed in both runs before the fix.
- **Cost.** None.
