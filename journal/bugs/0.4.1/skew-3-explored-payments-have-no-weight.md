# skew-3: the learner's fraud rate halved while an imported model declined by a log-only feature

- **Found by** a model that tested the trainer of 0.4.0. After `models unpin` the ratio was 0.45.
- **Cause.** Leaving out declined payments is unbiased only if the fit has every input of the decision. `DeclinedOutcomes` handled retired features, but no log-only one.
- **Fix.** It now also imputes the declines of an imported model, if a tree that predicts them splits on a log-only feature. Meanwhile the approved payments have less fraud than the model rightly predicts, so the gate does not calibrate to them,
  for a week after the last such decline and unless a source has a finding. Plain weights had [failed before](../../decisions/exploration.md).
- **Test.** `HiddenLabelsTest.exploredPaymentsStandForThoseThatAnImportedModelDeclinedByALogOnlyFeature`. In the matrix the lowest ratio went from 0.60 to 0.95.
- **Cost.** One more tree in each fit whose sample has such declines. Manifests may have the note `declines_imputed_until`.
