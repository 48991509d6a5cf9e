# calendar-11: the end of recent declines looked like a silent feed

- **Found by** two independent testers, which are models.
- **Symptom.** A source sent only `declined` labels, and a feature's retirement ended them. `feed_silent` held publishing.
- **Reproduction.** Three nodes imported 30 days without declines, and then declined 300 payments a day for 8 days. After the retirement, publishing stopped for about 12 hours.
- **Cause.** The feed monitor leaves the time before a feed's first label out of its rate, and `DeclineForecast` did not. Its usual rate was several times too low. It averages over 50 usual labels, so it took hundreds of missing ones to call the source idle, and the monitor holds at 100.
- **Fix.** The forecast leaves out the payments before each source's first label, by score bin. The same run had no hold.
- **Rejected.** Correcting only the usual rate: if high scores were served before the declines began, the prediction would be too low, and a broken source would count as idle. A shorter average would do the same after each attack.
- **Test.** `DeclineForecastTest.ignoresThePaymentsBeforeTheFirstLabel`, which also checks that a broken source does not count as idle.
- **Cost.** 64 more numbers for each source in the checkpoint.
- **calendar-11b.** The usual rate also lagged a large rise of the declines. It is now scaled by the ratio of the last 50 labels to their usual number. Using their own rate instead made a broken source idle after 18 days. The test is `DeclineForecastTest.aSourceIsIdleSoonAfterItsRisenDeclinesEnd`.
- **The forecast's lag.** It sees a score only once its first window has closed, which can be after the monitor has missed 100 labels. For a feed without fraud labels, the monitor therefore leaves that window's length out of the gap. No example lacks a label before then, but about 100 do when a real outage is held. The test is `FeedMonitorTest.aFeedOfDeclinesIsNotSilentBeforeTheExamplesCanShowThatItIsIdle`. It was not run on a cluster.
