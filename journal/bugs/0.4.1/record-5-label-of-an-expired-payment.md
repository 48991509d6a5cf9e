# record-5: the first label of an expired payment goes to the next use of its id (open)

- **Found by** a model that tested 0.4.0. The label lacked `event_time`, and was dated 30 hours before the next use.
- **Cause.** The join remembers only the expired uses that had a label. Without one, this is an early label of the next use, which rule 3 accepts within 2 days.
- **Not fixed.** The label may follow the expiry by any time, so the join would have to keep every id without a limit. An entry for each expired prediction [was built and undone](../../decisions/label-identity.md) for its cost.
- **Test.** `ExpiryBoundaryTest.theFirstLabelOfAnExpiredPredictionLabelsNoUseOfTheNextDays` is expected to fail.
