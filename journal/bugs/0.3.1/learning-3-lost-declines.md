# learning-3: a model that had trained on lost declines was published

- **Found by** an independent tester, which is a model. The fix of [K34](user-7-K34-weekends.md) caused it.
- **Symptom.** A source lost five days of `declined` labels. Its hold ended with its next label, and the declined segment was served at 0.10 of its fraud rate.
- **Cause.** A feed without fraud labels was taken to be harmless. But a payment without its `declined` label trains as legitimate, and one without its overriding `legit` as fraud.
- **Fix.** `DeclineForecast` also counts overrides, and names the sources whose labels do neither. Only their holds end early. Until a trainer's first round, no source is such. The tester's script gives 0.93 to 1.01.
- **Not covered.** An override that arrives before the fraud label that it overrides is not counted.
- **Tests.** `FeedMonitorTest.waitsForTheLostLabelsOfAFeedThatDeclinesOrOverrides`; `DeclineForecastTest.aSourceIsAdditiveUnlessItDeclinesOrOverrides`.
- **Cost.** A first quiet weekend of a source that declines or overrides stops publishing for as long as in release 0.3.0.
