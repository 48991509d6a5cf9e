# retry-1: an old retry of an id with 16 MiB of records got 503 for good

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** CI, where `ExtremeValuesTest.keepsRecordsOfTheLargestSize` once timed out on `/v1/score`. A model found the cause by reading; that run left no logs.
- **Symptom.** On three processes without a fault, the tenth record of 2 MB with one id and an event time beyond the retry horizon got 503 on every attempt. On a slow machine, that test's attempts pass the horizon.
- **Cause.** A look-up had to return all records of a key in one reply of 16 MiB, and those of a batch in 64 MiB. Since [K15](K15-old-retry-scored-again.md), a failed look-up is a 503.
  By reading, it also failed the other requests of its batch, and an open circuit breaker never closed if it probed with such a key, so that the scorer scored every old retry again.
- **Fix.** A key's records are read in pages of 1 MiB, each with its own timeout, until one matches the attempt. The scorer keeps only the first match of another attempt. A batch that is too large is halved.
- **Rejected.** Comparing only the first 16 MiB, which can give another answer. Comparing on the joiner, which puts unbounded work under one timeout.
- **Test.** Both tests of `LargeHistoryRetryTest` failed before the fix.
- **Cost.** Four bytes for each key of a look-up. An old request that matches nothing reads every record of its id and event time.
