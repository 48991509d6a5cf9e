# core-34 = clients-43: after an outage, an acknowledged label was in no call

- **Found by** two independent testers, which are models, on running clusters. Release 0.3.0 has it too.
- **Symptom.** For a day after an outage of over 10 minutes, a label of a payment that had expired in the outage was neither in the look-up, nor held, nor unmatched. A held label also became unmatched a day late.
- **Cause.** Reads hide a prediction by the clock. Holding went by the time of deletion, which lags after a jump of the clock.
- **Fix.** Both follow the cut's corroborated time, as frontiers do: that of the newest watermark. Such a label is held, and also applied while its prediction is mutable.
  Before a watermark passes the outage, a label is matched as it would have been without the outage, and expires with its payment.
  [join-41](join-41-early-labels-after-a-corrected-clock.md) and [join-42](join-42-label-behind-a-trailing-watermark.md) correct this fix.
- **Rejected.** The clock alone. A wrong step in every zone would make all early labels unmatched for good.
- **Test.** `ExpiryBoundaryTest.aLabelOfAPaymentThatExpiredInAnOutageIsHeld` and `aHeldLabelBecomesUnmatchedDuringAnExpiryLag`, which failed before the fix.
- **Cost.** One more field in the store's manifest.
