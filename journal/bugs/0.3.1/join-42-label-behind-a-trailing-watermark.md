# join-42: a label vanished if its payment expired after the newest watermark

- **Found by** an independent tester of the fix of core-34, which is a model.
- **Symptom.** As in core-34, although every watermark had passed the outage.
- **Cause.** Holding followed the newest watermark, which always trails the clock.
- **Fix.** It follows the clock once a watermark has reached the time of the last step, as the change feed does.
- **Test.** `ExpiryBoundaryTest.aLabelIsHeldByTheClockOnceAWatermarkHasPassedTheOutage`, which failed before the fix.
- **Cost.** None.
