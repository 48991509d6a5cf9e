# review-1: half of the payments were shed, and the alert did not fire

- **Found by** a review by a model, and shown on the running system.
- **Symptom.** With batches of 5,000 rows, 48% of the rows were refused, and `LabeljoinScoresRefused` computed 0.018%.
- **Cause.** `score_shed_total` counted a batch as one, and the rule divides it by a count of rows.
- **Fix.** A shed batch counts its rows, from the length of its event times.
- **Not covered.** No counter has the 503s of a stopping scorer, of a time that an unconfirmed clock cannot check, or of the budget for bodies in progress.
- **Test.** `ScoringRulesTest.countsEachRowOfAShedBatch`.
- **Cost.** One more pass over a shed batch's field headers.
