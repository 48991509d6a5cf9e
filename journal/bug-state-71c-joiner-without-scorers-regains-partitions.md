# state-71c: a joiner that reaches no scorer keeps getting its partitions back

- **Found by** a model, while it fixed [state-71b](bug-state-71b-one-way-partitions-block-old-payments.md).
- **Symptom.** On nine nodes, new payments beyond the retry horizon got 503 for 12 s of every 23 s.
- **Cause.** The joiner loses its partitions after 15 s without progress. `JoinerMonitor` then reports no problem, so it gets them again.
- **Open, and no fix was tried.** It could keep reporting the problem until a scorer answers.
- **Test.** `RetryScenarioTest.cutsAreJoinedWhileOneJoinerReachesNoScorer` is expected to fail. Since 0.4 the stall delays no payment.
