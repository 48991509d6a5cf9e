# check1-3: a backfilled payment can expire before its cut is joined (open)

- **Found by** a model that tested the fix of [record-4](record-4-backfill-expires-before-its-cut.md). A payment was 3 s inside `retention`, and the joiners were paused for 8 s.
- **Symptom.** The change feed gave neither its example nor a 410, and its look-up gave 404.
- **Cause.** Expiry waits for the payment's cut, but not for the join. The example is emitted, and the join applies its expiry moments later.
- **Rejected, by reasoning.** Holding expiry until the join has applied the cut: a join that a full disk has stopped would have to apply its whole backlog before any of it could expire.
- **Not tried.** A 410, which needs the store to remember cuts whose arrivals were overdue when they were joined.
- **Test.** `PostponedExpiryTest.aBackfilledPaymentThatPassesTheRetentionBeforeItIsJoinedReachesTheChangeFeed`, expected to fail.
