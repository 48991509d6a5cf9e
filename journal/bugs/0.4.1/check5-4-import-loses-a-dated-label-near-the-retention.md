# check5-4: `payments import` lost a dated label near the retention's limit

- **Found by** a model that tested the fix of [feeds-5](feeds-5-import-moves-dated-label.md), which caused it. 20 payments were 2 hours inside `retention`, with frauds of the same date. All 20 examples had label 0.
- **Cause.** Labels are sent before their payments. By rule 6, one without a prediction is unmatched once its own time has expired, and the day had begun before the limit.
- **Fix.** A label that precedes its payment, and expires within a day, gets the payment's time. It is then held for as long as the payment can be imported.
- **Rejected, by reasoning.** Sending such a label after its payment: an interrupted import would leave an example without its label. Moving only labels that have expired: one can expire between its flush and its payment's batch.
- **Test.** `ImportEqualsLiveTest.aPaymentKeepsALabelWhoseDateBeganBeforeTheRetention`.
- **Cost.** feeds-5 remains for the rows of the two oldest days.
