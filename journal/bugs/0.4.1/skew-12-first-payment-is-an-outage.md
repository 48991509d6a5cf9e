# skew-12: a card's first payment was scored as the average (partly open)

- **Found by** a model that tested 0.4.0 with the example's aggregates. First payments scored 0.32 of their fraud rate, and the others 1.6.
- **Cause.** Rule 14 makes the mean, maximum and ratio of an empty window missing, and the learner scores every missing value as the average, so that an outage is harmless.
- **Fix.** An outage also removes the key's counts, or the aggregated feature. Where both are present, `EmptyWindows` fits one offset for the payments without the value, and one for the others. In an outage neither applies.
  It ignores the rows before the aggregate's first value. `predictive_absence` now names aggregates too.
- **Rejected, by reasoning.** A separate value for an empty window would change rule 14 and the records. Adding `card_count_30d` to the example would fix no user's configuration.
- **Test.** `MissingValuesTest.aCountOfTheSameKeyTellsAFirstPaymentFromAnOutage`.
- **Cost.** One small tree for each aggregate whose absence matters, in the existing format.
- **Open** (skew-12b). Without a count or sum of that key, both causes give the same record. `aCardsFirstPaymentIsScoredByItsOwnRiskWithoutACount` is expected to fail.
