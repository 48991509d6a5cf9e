# learning-93: scores fall between a retirement and the next version

- **Found by** a model, in runs on three nodes for [learning-91](learning-91-second-retirement.md).
- **Symptom.** After a strong feature was retired, the mean score of six hours was 0.21 of the fraud rate, and 3 payments were declined instead of about 80. The next six hours had 0.98.
- **Cause.** Scorers drop a retired feature at once, while the serving model still splits on it. That model sees a missing value in every payment, and scores the risky ones like the others.
- **Fix.** The model [averages over the values of a missing feature](../../decisions/missing-values.md), and a feature now retires with a model.
- **Test.** `StrongFeatureTest.theServingModelKeepsItsLevelAfterARetirement` drops the feature in memory. It had 0.17 of the fraud rate before the fix.

A feature now also stays in records until a model without it serves; see [exploration.md](../../decisions/exploration.md).
