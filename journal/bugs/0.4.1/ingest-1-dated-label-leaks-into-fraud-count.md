# ingest-1: a label with only a date leaked into `fraud_count`

- **Found by** a model tester, and by another as [velocity-5](velocity-5-dated-fraud-counts-before-its-report.md). A card had five frauds before noon, and the file had only the date of their report. `fraud_count` was above 0 in 2,520 of 3,150 fraud rows,
  and the first model scored a live burst with 40% fraud 0.001.
- **Cause.** `FraudSpan` started a span at `label_time`, which for a date is its midnight. `replay` also sent such a label before its day had ended.
- **Fix.** An event with `date_only` counts from 24 hours after its `label_time`, which is also its attribution time in the aggregate's window. Precedence between events still uses `label_time`.
  `replay` sends it then, and keeps its watermarks one day behind. A timestamp at the midnight before its payment is refused as a probable date, unless a column `date_only` says what it is.
- **Live copies.** A tombstone names a span by its start, so a copy that mixed both rules would count a fraud twice. The copy's query says which rule it wants, and keeps it for life:
  the new one if it was built under protocol version 6. The [rebuild after `upgrade finalize`](velocity-6-moved-row-outlives-its-tombstone.md) replaces the others.
- **Rejected.** Moving only the span's start, and not its attribution: a `fraud_count` over one day would then never count a dated label. Tombstones under both rules: a joiner of 0.4.0 would still leave the new rule's rows.
- **Tests.** `FraudSpanPropertyTest` compares both rules with a naive resolution at each hour. `ImportEqualsLiveTest.inEveryFormatAndInAReplay` serves 200 generated payments around a midnight,
  loads them in six ways, and compares records, aggregates, label events and examples.
- **Cost.** `AggregateQuery` has one more component, which is false until protocol version 6. The API has no time zone, so a day of 25 hours ends one hour early. Values that 0.4.0 logged stay, by rule 3.
