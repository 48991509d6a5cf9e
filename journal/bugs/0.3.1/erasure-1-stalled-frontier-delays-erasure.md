# erasure-1: a frontier that stood still delayed the erasure

- **Found by** a model that reran an independent tester's erasure check, which had passed on 0.3.0.
- **Symptom.** With `retention: 6d` and no further watermark, records were in the joiners' files and the bucket after the deadline of rule 13.
- **Cause.** The fix of training-5 made an expired record wait for its last example, and that of K42 limited the wait to 30 days. That was added to the deadline, and rule 13 was weakened to match.
- **Fix.** The wait is what the deadline of 0.3.0 leaves: 8 days with the defaults, and at least a minute of wall time, of the five that a fast clock adds.
- **Test.** `ExpiryBoundaryTest.aFrontierThatStandsStillDoesNotPostponeTheErasure`, which failed before the fix. The check passes again. Two tests of a 30-day wait now have a window and `retention` of 60 days instead of 7, and the reference join has the new wait.
- **Cost.** A frontier that is more than `retention` plus that wait behind loses examples. With the defaults, that takes a watermark that is 128 days behind, instead of 150.

[erasure-2](../../decisions/expiry.md) and [erasure-3](../../decisions/expiry.md) were closed by replacing this design.
