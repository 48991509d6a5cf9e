# record-7: an erasure's purge emptied all three copies of the aggregates

- **Found by** a model tester, on running clusters.
- **Symptom.** The copies lagged by over 3/64 of `retention` during an erasure. Values were then missing for as long as a rebuild took.
- **Cause.** The join had deleted the erased records, so it refused the copies' next range. Each copy emptied itself at once, although all were serving.
- **Fix.** A copy that is in sync keeps answering, as it does while the join is down, and reports itself outdated. The controller then moves the slot to new copies, as after `upgrade finalize`. `erase` returns only once those serve. A copy that is not in sync is emptied as before.

| Option | Why not |
|---|---|
| The purge waits for the copies | Derived data would hold erased records past their deadline. A bounded wait only moves the limit |
| Empty one copy at a time | It needs a lock between zones, and leaves no margin for a failure meanwhile |

- **Test.** `AggregateHistoryLossTest.laggingCopiesKeepServingAfterAnErasure`, which was expected to fail before. It now also checks the counts after the erasure.
- **Cost.** One copy that lags so far while in sync makes all three be rebuilt, which needs their space twice. Until the move ends, it keeps the erased rows' hashes. No format changed; the fix acts after `upgrade finalize`.
