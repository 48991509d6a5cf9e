# calendar-3: retiring a feature that decided declines halved the scores

- **Found by** `CalendarRun`.
- **Symptom.** The ratio was 0.45 to 0.63 for two days (`415:DECLINES,FEATURE_RETIRED` and `6:HISTORY,DECLINES,FEATURE_RETIRED`).
- **Cause.** The approved payments were safe by that feature alone, and then stood for all.
- **Fix.** `RetirementShift` takes the mean served score before the retirement as the level's prior, worth 40 frauds, as far as the remaining features do not explain the declines. Those days had 1.01 to 1.14.
  That alone made the quality gate refuse candidates for up to three days, since its held-out rows were selected alike. It now uses only later rows while the shift applies.
- **Test.** `CalendarTrafficTest.isCalibratedAfterRetiringAFeatureThatDecidedDeclines`.
- **Cost.** The quality gate has few rows in the first hours after such a retirement.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
