# join-41: after a corrected clock error, no early label reached its payment

- **Found by** an independent tester of the fix of core-34, which is a model. That fix caused it.
- **Symptom.** The clocks stepped a year ahead, one source sent a watermark at that time, and the clocks were corrected. Every later early label was lost to its example.
- **Cause.** The time of the held labels only rose, but the corroborated time falls when a step is undone.
- **Fix.** That time falls too, and decides only what is listed and counted. Claims and deletion go by the time of deletion, as before core-34.
- **Test.** `ExpiryBoundaryTest.earlyLabelsOutlastAWrongStepThatAWatermarkCorroborated`, which failed before the fix.
- **Cost.** Two side effects, of which [join-45](../../decisions/expiry.md) removed one.
