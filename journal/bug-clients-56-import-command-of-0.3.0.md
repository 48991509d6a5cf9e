# clients-56: 0.3.0's import command brings training-2 back in a new cluster

- **Found by:** an independent tester, which is a model.
- **How it showed:** 60 of 120 frauds got label 0, with a stated completeness of 0.999.
- **Cause:** That command does not report its import, and since clients-48 a new cluster infers none.
- **Fix:** Open. Its calls are those of a feed whose labels are all on one partition, which rule 9 requires to pass (clients-48). The changelog has the step.
- **Test:** That of clients-54. `DeliveryPlannerTest.passesAPausedFeedThatHasNeverHadALabel` has the same input.
- **Cost:** None.
