# clients-112: valid fraud labels hide that every other label is rejected

- **Found by** an independent tester, which is a model.
- **Symptom.** A topic had 3,000 valid frauds, and all its 30 `withdrawn` messages were rejected. Nothing was held, and those payments kept label 1.
- **Cause.** Only the fraud labels have a sample of their own.
- **Fix:** The first rejected message holds its partition: see [source-facts.md](../../decisions/source-facts.md).
- **Test:** `RejectedMessagesTest.oneRejectionInEachThousandMessagesHolds`.
