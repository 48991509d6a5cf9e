# core-5, core-7: a short outage of the join, or a slow scan, hid late examples

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `retention` equal to the longest window and the joiners paused for 22 s, a consumer that polled five times a second got 145 of 200 examples.
- **Cause:** The 15 s for which the feed has a late example began at the cut's own time, so a replay passed them before the cut was readable. A scan also computed that bound again for each page.
- **Fix:** `RecentCuts` starts the time when the cut is joined, and counts at most 7.5 s for one gap between joined cuts. A scan keeps the bound from its start, and fails with 410 if such rows are erased under it.
- **Test:** `ExpiryBoundaryTest.aLateExampleStaysInTheFeedUntilItsCutHasBeenJoinedForAWhile` and `aSlowScanOmitsNoLateExample`, which fail without the fix. Both of the tester's scripts pass.
- **Cost:** After a failover, the new owner shows the late examples of the last 15 s for another 15 s.
