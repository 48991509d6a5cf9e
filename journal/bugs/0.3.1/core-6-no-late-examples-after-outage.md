# core-6: the feed had no late example during an expiry lag

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `retention` equal to the longest window, the feed had 0 of 50 examples of that window after an outage of 11 minutes.
- **Cause:** The feed decided by the lagging expiry time whether an example was late, and hid it by the corroborated time.
- **Fix:** A recent cut shows every prediction that lacked an example, whichever time has expired it.
- **Test:** `ExpiryBoundaryTest.theFeedHasALateExampleDuringAnExpiryLag`.
- **Cost:** None.
