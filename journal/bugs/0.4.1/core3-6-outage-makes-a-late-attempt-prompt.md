# core3-6: after an outage of the coordinators, a late attempt replaced the record (partly open)

- **Found by** a model that tested 0.4.1. Another model reproduced it on six processes: a payment was scored at the start of an outage of 10.5 minutes, and its example carried an attempt from the end.
- **Cause.** The join dated a first record by its cut, so the outage did not count as the attempt's delay.
- **Fix.** The shuffle passes on every row's scoring time, which the log already had. `RecordDelays` stores how long a row waited for its cut, in units of 5 s, with one entry for each change within a block. Ordinary cuts add none.
- **The opposite mistake,** a lead of the same check: an attempt from an unconfirmed clock had the time of its cut, so a prompt retry became late after an outage. It now has the previous cut's time.
  A late attempt from such a clock can therefore count as prompt, which is the rarer case.
- **Rejected, by reasoning.** Dating a first record by its `event_time`: a backfill's prompt retry would be late. An entry for each delayed row: 24 million after 10 minutes at 40,000/s.
- **Tests.** `DelayedJoinTest.anAttemptIsLateByTheTimeAtWhichAnOutageScoredItsFirstRecord`, which failed before, `HeldClockAttemptTest` and `PartitionStorePropertyTest.everyQueryMatchesTheNaiveJoinWithDelayedRecords`.
- **Cost.** 8 more bytes for each row in the shuffle, and a component of its request and of the join's manifest, from `upgrade finalize` on. The time was not measured.

## check8-4: the late attempt came first in its cut

- **Found by** a model that tested this fix. A cut orders two scorers' records by stream, so the late attempt became the first record for 3 of 6 pairs of scorers.
- **Fix.** If the cut's next record of that prediction was certainly scored over the limit earlier, the examples carry it, and its time counts for later attempts. `RecordDelays` marks the rows of an unconfirmed clock, which are never replaced.
- **Tests.** `DelayedJoinTest.anAttemptOnAnotherScorerIsLateInAnyOrderOfTheStreams`, which failed before, `HeldClockAttemptTest` and the generated comparison.
- **Open.** Two late records may precede the first one, or the late one may have another `event_time` or an earlier cut. Rule 3 leaves that order to the cluster. An exact choice would need the time of every attempt, which no file has.
  `HeldClockAttemptTest.noneOfTwoLateAttemptsIsCarried` is expected to fail.
