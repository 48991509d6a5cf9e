# erasure-2: records are erased late at a short `retention` (open)

- **Found by** the model that fixed erasure-1.
- **Symptom.** With a `retention` below 1.5 times the longest window, sampled records and those that await a frontier stay until that age, past the deadline of rule 13.
- **Cause.** The fix of training-5. An example carries its record, so a watermark that is later than the deadline rules out either the example or the erasure.
- **Why it is open.** With `retention` and the window both 60 days, the deadline is 7.5 days after the window's end, of which the wait could have 2. An ordinary weekly file would then lose most examples and skew the model, as in training-5. That is the worse bug.
- **Test.** `ExpiryBoundaryTest.aRetentionNearTheLongestWindowDoesNotPostponeTheErasure`, expected to fail.
