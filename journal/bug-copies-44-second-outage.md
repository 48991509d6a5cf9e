# copies-44: a second outage brings join-42 back (open)

- **Found by:** an independent tester, which is a model.
- **How it showed:** The label of a payment that had expired between the newest watermark and the second outage was in no call. An unmatched label was held again.
- **Cause:** At a new step, `CutApplier`'s time for held labels falls from the clock to the newest watermark, although no step was undone.
- **Fix:** None was tried. That time should not fall below the time just before the step.
- **Test:** `ExpiryBoundaryTest.aLabelOfAPaymentThatExpiredBeforeASecondOutageIsHeld`, expected to fail.
