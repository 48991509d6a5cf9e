# clients-101: valid `legit` messages hid that every fraud message was rejected

- **Found by:** an independent tester, which is a model.
- **How it showed:** 0.5% of a topic's messages had the label `fraud_confirmed`. Nothing was held, and a model was trained with 100 of 100 frauds as label 0.
- **Cause:** Rejections were compared with all labels, although the threshold applies to the fraud labels alone too.
- **Fix:** The first rejected message holds its partition: see [source-facts.md](../../decisions/source-facts.md).
- **Test:** `RejectedMessagesTest.oneRejectionInEachThousandMessagesHolds`.
