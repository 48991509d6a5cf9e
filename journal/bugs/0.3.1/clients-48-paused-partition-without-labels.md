# clients-48: a paused partition without labels held every window

- **Found by:** an independent tester, which is a model.
- **How it showed:** All 3,000 fraud labels came through the API on another partition, and the watermarks were over a day behind the clock. On 0.3.0 the frontier advanced.
- **Cause:** The fix of training-2 took that for an import.
- **Fix:** Since clients-44 an import says what it is, so the inference applies only to a history that an earlier release saved. A program that loads history through the API must use each label's own partition.
- **Test:** `DeliveryPlannerTest.passesAPausedFeedThatHasNeverHadALabel`. The tests of the inference now start from a history of 0.3.0.
- **Cost:** None.
