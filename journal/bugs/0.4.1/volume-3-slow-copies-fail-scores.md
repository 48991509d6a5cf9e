# volume-3: slow copies of aggregates made scores wait for seconds, and fail

- **Found by** a model tester, on running clusters.
- **Symptom.** With one zone down and 110 ms between the others, replies took up to 10 s, and 110,353 scores failed. Without an aggregate none did.
- **Cause.** The deadline covered only the call to the copies. The window fell to 16 requests, and the rest of an admitted call waited in the backlog without a limit: 15 s for 2,000 rows.
- **Fix.** A request has one deadline, from its arrival in `AggregateQueue`. At that time it leaves the backlog without values, or its batch with those of the slots that have answered (`Batch.stopWaiting`).
  An expired batch stays in the window until its calls end, so the copies' queues are bounded as before. An expiry in the backlog also starts the shedding of new calls. Otherwise each request would be sent just before its deadline.
- **Options,** none of them built or measured:

  | Option | Weakness |
  |---|---|
  | A shorter timeout for a call that starts late | The slot's caller would take that timeout for an outage, and one call serves the batches of all threads |
  | A timer for each batch | A cost for each call. One timer for the oldest request fires five times a second |
  | Drop a request whose remaining time is below the last latency | After one stall it drops requests that the next call would answer in 3 ms |
  | Serve the backlog's newest request first | A batch's later rows would no longer count its earlier ones |

- **A mistake on the way.** The first timer called the executor directly. Warm-up's thread had ended by then, and the rejection stopped the node. Only a real process showed that.
- **Tests.** `AggregateQueueTest.noRequestWaitsBeyondTheDeadlineAndValuesReturnWithin5Seconds` draws delays, capacities, rates and call sizes for 200 seeds. `AggregateDeadlineTest` uses the real calls; its bursts took 625 and 660 ms before, against bounds of 480 and 640.
  Two older cases required waits beyond the deadline. `oneLargeCallIsNotShed` (1 s of work) now requires every value that the copies give within 200 ms, and `aBulkLoadWaitsAndDelaysOthersByAtMostTheWindow` has half the load, which fits into the deadline. `anOverloadingBulkLoadDelaysOthersByAtMostTheWindow` has the original load.
- **Cost.** A batch that needs more than 200 ms of the copies' time now lacks the values of its last rows, where it used to wait, with `wait_on_overload` too. A thread gets at most 512 values for each round trip.
  An independent check by a model sent bursts of 10,000 rows to a healthy cluster on a loaded machine: 0 to 7,717 lacked values, and none on 0.4.0. No format changes.
