# admin-24: an import during a hold made a skewed model the anchor

- **Found by** an independent tester, which is a model.
- **Symptom.** After 35% more past payments were imported, the served ratio fell from 0.95 to 0.13, and the gate kept it there.
- **Cause.** Counts before the anchor that grew by 20% dropped it and the hold. The next candidate became the anchor, although a source had a finding.
- **Fix.** Under a hold the anchor stays, unless its labels per payment change by over 1.6. An anchor that was taken during a finding no longer keeps a candidate below its own labels per payment.
- **Test.** `PublicationGateTest.anImportOfMorePastPaymentsKeepsAHold` and `aFirstAnchorThatLostLabelsHaveSkewedDoesNotLowerABetterModel`.
- **Cost.** An import that changes the rate by less is followed only after the hold. A larger one still ends the hold, and the learner's own level is served.
