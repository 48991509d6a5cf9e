# skew-9: history with reversals caused a `feed_changed` that never ended

- **Found by** a model that tested the gate of 0.4.0. A constant quarter of the chargebacks was reversed.
- **Cause.** An import lacks the labels that were reversed before it, while live days count them. That looked like 1.3 times as many labels, and the finding froze the baseline of the retractions.
- **Fix.** `LabelHistory` reduces the live days by the share that is retracted only since the import. The reversals of the last imported labels show that share from the first day.
- **Rejected, by reasoning.** Counting such reversals in the join would not help a history that has only final labels. Subtracting every reversal makes each recent day look high.
- **Test.** `CalendarTrafficTest.reversalsThatTheImportedHistoryLacksNameNoSource`.
- **Cost.** One optional field in the gate's state. A cluster that imported under 0.4.0 keeps its warning until `models resume`.
