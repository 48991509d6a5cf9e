# state-71c: a joiner that reaches no scorer keeps getting its partitions back

- **Found by** a model, while it fixed [state-71b](state-71b-one-way-partitions-block-old-payments.md).
- **Symptom.** On nine nodes, new payments beyond the retry horizon got 503 for 12 s of every 23 s.
- **Cause.** The joiner loses its partitions after 15 s without progress. `JoinerMonitor` then reports no problem, so it gets them again.
- **Fix.** When `SegmentFetcher` discards a read that no holder has delivered, it goes on calling those holders, and the joiner reports a problem until one answers. Holders that are down do not count,
  since a lost group would otherwise make every joiner unavailable for good.
- **Test.** `RetryScenarioTest.cutsAreJoinedWhileOneJoinerReachesNoScorer`. Since 0.4 the stall delays no payment.
