# The end of a pilot was held as a flood (user-1)

Found by an independent tester, which is a model. Once a feed's labels began to match, `feed_all_fraud` stopped publishing for good.

**Cause.** Unmatched events counted as labels other than fraud, so the pilot looked like a mixed feed.

**Fix.** The baseline counts only the matched share of each day's events, from `DailyTraffic`. The script passes.

**Test.** `CalendarTrafficTest`, with `PILOT`.

**Cost.** The monitor's state has daily counts. A hold from before the upgrade still needs `models resume`.
