# calendar-7: new declines, or the retirement of their feature, named a source

- **Found by** `CalendarRun`, with seeds 415, 609 and 614.
- **Symptom.** A false `feed_changed`, under which the gate refused models for up to two days.
- **Causes.** Samples that straddled midnight overwrote the factors of the completed day. And after the retirement, the mix's strata cannot show that risky payments are approved again.
- **Fix.** A completed day keeps its factors. While the anchor reads a retired feature, a source whose labels lie between the mix's estimate and an unchanged mix has no finding.
- **Failed attempt.** Estimating the declined payments' fraud from their former scores gave six days of refusals in seed 415. It ignores which source reports them.
- **Tests.** `TrafficMixTest.declinesDoNotChangeTheFactorOfTheDayBefore` and `CalendarTrafficTest.isCalibratedAfterRetiringAFeatureThatDecidedDeclines`.
- **Cost.** For up to two weeks after such a retirement, a broken source within that range is not named.
