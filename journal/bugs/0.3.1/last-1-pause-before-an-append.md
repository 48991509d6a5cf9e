# last-1: a pause just before an append let an old retry get another score

- **Found by** an independent tester, which is a model.
- **Symptom.** A scorer was paused for 4 s during a backfill, while a version took effect. It acknowledged version 28, and the immediate retry on another scorer got 29. That showed in 2 of 3 runs, with about 52 timed pauses.
- **Cause.** An old payment got the version that was newest when it arrived, and the retry's look-up missed the record.
- **Fix.** The version [depends only on `event_time`](../../decisions/old-requests.md).
- **Test.** `VersionChangeRetryTest.aScorerThatIsPausedBeforeItsAppendAnswersAsAnyOther`.
