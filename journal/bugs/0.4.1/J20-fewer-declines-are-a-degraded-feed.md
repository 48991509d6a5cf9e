# J20: `feed_degraded` named the source of `declined` labels after the model declined less

- **Found by** a model, in the [check of the learner](../../runs/check-0.4-learning.md) of 0.4.0.
- **Cause.** `DeclineForecast` excused a source only below a quarter of its usual labels, while the warning begins at three quarters.
- **Fix.** It also excuses a source of declines that sends as many as the scores and decisions predict.
- **Test.** `DeclineForecastTest.halfAsManyDeclinesAreExpectedOnlyOfHalfAsManyHighScores`. `ignoresThePaymentsBeforeTheFirstLabel` now expects the end of the high scores to show one round sooner.
- **Cost.** One more number in the gate's state.
- **Not shown on a cluster.** One run of skew-2 still had a `feed_degraded` for 16 days after its policy began. Its source was not recorded.
