# velocity-6: quick retries with new event times left a permanent extra row

- **Found by** a model tester. Attempts 50 to 100 ms apart, each with a new `event_time`, left 11 to 17 of 40 payments under two cards. Copies rebuilt from the join were right.
- **Cause.** A copy moved a scorer's attempt to the time of its prediction's existing row, with the higher attempt as its version. The join writes a tombstone at each record's *own* time, and the one for the moved-to time had a lower attempt.
  The same move overwrote another use of a reused id for good.
- **Fix.** No row moves. A scorer's attempt is stored at its own time with its own attempt, or dropped if the key already counts that prediction at another time. Each stored row is then one that the join replaces, whatever the order of arrival.
- **Rejected.** Tombstones at each pair of a prediction's keys and times are quadratic in its attempts. A tombstone that also removes nearby rows of its id needs a look-up, and may remove a fresh reuse of the id.
- **Rows that 0.4.0 stored.** A store records whether it was built under protocol version 6. After `upgrade finalize`, the controller replaces each slot that has an older copy by an ordinary move, so no value is missing.
  Before then a joiner of 0.4.0 may still omit [tombstones](velocity-1-retry-of-expired-prediction-counts.md). A version in the layout was rejected: the first layout is computed without a controller, so every new cluster would have moved once.
- **Tests.** `AggregateConvergenceTest` compares each copy with the join's records and with rebuilt copies. It generates attempts that change the time, key and value, erasures, lagging copies, and a key that crosses 256 rows both ways.
  All six cases failed before, with 5 to 12 extra rows among about 330. `SeriesIndexPropertyTest` expected the values of an attempt with another time at once; it now expects them with the join's row, and still at once for the same time.
  `AggregateMoveTest.aSlotWithAnOutdatedCopyIsReplacedOnce` covers the rebuild. On three processes, 0.4.0 stored five wrong rows. They survived an upgrade, a rollback and another upgrade, and were gone 9.6 s after `upgrade finalize`; none of 1,232 replies lacked values.
- **Cost.** An attempt that changes both its time and its values counts with the earlier values until its cut is applied, which rule 14 allows. The move after `upgrade finalize` reads the join once, and needs the copies' disk space twice.
