# core3-6: after an outage of the coordinators, a late attempt replaced the record

- **Found by** a model that tested 0.4.1. Another model reproduced it on six processes: a payment was scored at the start of an outage of 10.5 minutes, and its example carried an attempt from the end.
- **Cause.** The join dated a first record by its cut, so the outage did not count as the attempt's delay.
- **Fix.** The shuffle passes on every row's scoring time, which the log already had. `RecordDelays` stores how long a row waited for its cut, in units of 5 s, with one entry for each change within a block. Ordinary cuts add none.
- **The opposite mistake,** a lead of the same check: an attempt from an unconfirmed clock had the time of its cut, so a prompt retry became late after an outage. It now has the previous cut's time.
  A late attempt from such a clock can therefore count as prompt, which is the rarer case.
- **Rejected, by reasoning.** Dating a first record by its `event_time`: a backfill's prompt retry would be late. An entry for each delayed row: 24 million after 10 minutes at 40,000/s.
- **Limit.** Two scorers' records that no cut separates are ordered by stream, as rule 3 allows. If the later attempt comes first, it is the first record, and the example carries it.
- **Tests.** `DelayedJoinTest.anAttemptIsLateByTheTimeAtWhichAnOutageScoredItsFirstRecord`, which failed before, `HeldClockAttemptTest` and `PartitionStorePropertyTest.everyQueryMatchesTheNaiveJoinWithDelayedRecords`.
- **Cost.** 8 more bytes for each row in the shuffle, and a component of its request and of the join's manifest, from `upgrade finalize` on. The time was not measured.
