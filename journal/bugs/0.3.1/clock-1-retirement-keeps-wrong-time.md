# clock-1: a feature's retirement or restoration kept a wrong time

- **Found by** a model, by reading.
- **Symptom.** A feature was restored while every zone's clocks were 30 days ahead. After their correction the schema listed it as active, and new records lacked its values.
- **Cause.** The change takes effect at an event time, which nothing revised when the step was undone. Repeating the command changed nothing.
- **Fix.** `SchemaRegistry` moves a change that is over 2.5 s ahead of the controller's clock to the present, with the usual notice. While the time is unknown, the command gets 503.
- **First attempt.** It moved only a change that was over 10 minutes ahead. An independent tester, a model, showed on a running cluster that a step of 630 s then left one in place (state-11).
  Its test exposed the same mistake in `ClusterClock`, which judged the step back by its last reading: an idle node's clock then stood still, up to 10 minutes ahead. It now goes by the reference.
- **Test.** `ClockScenarioTest.aFeatureThatWasRestoredAtAWrongTimeIsLoggedAfterTheCorrection`, whose two cases each failed before their fix.
- **Cost.** The controller scans the schema at each cut. No feature is retired or restored while no two zones agree on the time.
