# The end of a declined attack stopped publishing (training-8)

Found by an independent tester, which is a model. A source of `declined` labels was held as `feed_silent` for good.

**Cause.** The monitor expected the attack's rate of declines, although they depend on the served scores.

**Fix.** `DeclineForecast` predicts each source's labels from the scores, and the monitor forgets the volume of a source that has little to send. Exempting such sources altogether would have missed a
broken one during an attack. The script passes.

**Tests.** `DeclineForecastTest`, `FeedMonitorTest.acceptsTheSilenceOfAnIdleSourceOnly`.

**Cost.** A hold from before the upgrade still needs `models resume`.
