# copies-44: a second outage brought join-42 back

- **Found by:** an independent tester, which is a model.
- **How it showed:** The label of a payment that had expired between the newest watermark and the second outage was in no call. An unmatched label was held again.
- **Cause:** At a new step, `CutApplier`'s time for held labels fell from the clock to the newest watermark, although no step was undone.
- **Fix:** Until a watermark passes the new step, that time stays at least where it was. It falls only with the clock.
- **Test:** `ExpiryBoundaryTest.aLabelOfAPaymentThatExpiredBeforeASecondOutageIsHeld`, which failed before the fix.
- **Cost:** None.
