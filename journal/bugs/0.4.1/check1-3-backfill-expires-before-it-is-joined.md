# check1-3: a backfilled payment expired before its cut was joined

- **Found by** a model that tested the fix of [record-4](record-4-backfill-expires-before-its-cut.md). A payment was 3 s inside `retention`, and the joiners were paused for 8 s.
- **Symptom.** The change feed gave neither its example nor a 410, and its look-up gave 404.
- **Causes.** Expiry waited for the payment's cut, but not for the join. And the change feed hid it by the clock once that cut was 15 s old.
- **Fix.** A cut with entries keeps the earlier expiry until it is joined, and then for as long as those have waited, at most 15 s. The change feed hides nothing in a cut whose expiry is still kept back.

| Option, by reasoning | Verdict |
|---|---|
| Wait for the join | First rejected, since a join on a full disk would have to apply its backlog before anything expires. But the log already leaves it that space, and a postponed expiry already waited for the join |
| A 410 for every arrival that expired unread | A history import has rows at the boundary, so each would send every consumer back to cut 0 |

- **Tests.** `PostponedExpiryTest.aBackfilledPaymentThatPassesTheRetentionBeforeItIsJoinedReachesTheChangeFeed`, for outages of 2 to 60 s, and `ExpiryPlannerTest`, whose model of late cuts now also joins them.
- **Cost.** Under traffic, nothing expires while the join is down or over 32 cuts behind. Otherwise expiry lags by twice the join's lag, instead of twice that of the cuts.
- **Limit.** See [check6-2](check6-2-backfill-expires-while-the-join-is-down.md).
