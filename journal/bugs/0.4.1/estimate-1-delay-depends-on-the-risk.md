# estimate-1 and quality-1: precision and recall missed if the delay depends on features

- **Found by** a model that tested 0.4.0, with frauds of large amounts that are reported within hours: 0.306 [0.255, 0.363] for a true 0.424, of which 0.390 had been reported. quality-1, the same for an interaction of two features, was found by reading.
- **Cause.** A fraud's weight was the exponential of a linear function. It extrapolated to the few frauds at the top of a ranking, even below 1, and the variance had no term for that misfit.
- **Fix.** A tree divides the payments into classes with significantly different delays (`DelayClasses`), by features, by exploration and by a linear predictor with products of two features. Each class has its own nonparametric curve (`DelayCurve`).
  The intervals allow for a fifth more than the classes' effect. This replaces `WeightFit` and `DelayBasis`. No split reads a score, [as before](../../runs/check-of-reports.md).
- **Rejected, by reasoning.** A lower bound of 1 on the weight repairs only the estimates that were too low.
- **Tests.** `DelayMisfitTest` and `DelayInteractionTest`, each with a case that was expected to fail. [The coverage](../../decisions/quality-report.md#coverage-and-cost) is from `CoverageRun`. The tester's script passes on three new seeds.
- **Cost.** A pure interaction of three features is not searched for.
