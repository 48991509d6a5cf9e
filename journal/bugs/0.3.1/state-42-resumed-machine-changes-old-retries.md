# state-42: a resumed machine changed old retries

- **Found by** an independent tester, which is a model.
- **Symptom.** For 9 s after the pause of state-41, the scorer took old retries for recent ones, and its `now` was 20 s behind.
- **Cause.** It checked its reference only every 10 s.
- **Fix.** The first cut that is over 2 s ahead of the reference counts as an unchecked step, so requests wait for one check.
- **Test.** `ClockScenarioTest.aScorerThatHasMissedASmallStepLowersNoWatermarkAndFollowsTheNextCut`, which failed before.
- **Cost.** One more check after every zone has stepped back.
- **Not covered.** Until that cut arrives, the scorer answers as one that is cut off from all news.
