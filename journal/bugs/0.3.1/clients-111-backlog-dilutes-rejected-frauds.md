# clients-111: a backlog dilutes a run of rejected fraud labels

- **Found by** an independent tester, which is a model.
- **Symptom.** After 1,500 valid frauds, 25 in a row were rejected, each among 99 valid other labels. Nothing was held, and those payments got label 0.
- **Cause.** The fraud sample takes a whole batch, also its frauds before the first rejection. A batch does not say at which offsets its valid frauds are.
- **Fix:** The first rejected message holds its partition: see [source-facts.md](../../decisions/source-facts.md).
- **Test:** `RejectedMessagesTest.earlierLabelsOfABatchDoNotDiluteItsRejections`.
