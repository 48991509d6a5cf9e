# volume-5: after a latency spike, most values stayed missing

- **Found by** a model tester, on running clusters.
- **Symptom.** With a usual round trip of 0.26 deadlines, a spike of 4 s left 72% of the values missing, with no trend.
- **Cause.** `AggregateWindow` halved its limit above half of the deadline, and grew it only below a quarter. In between, it stayed at 16.
- **Fix.** The limit also doubles for each 500 ms since the last slow call, so it is back at its maximum after 2.5 s, at any lower latency and at any rate.
- **First attempt.** One threshold, and an eighth more for each answer. It passed the generated cases, but needs 30 round trips of traffic: after an idle period the next large batch would still meet a window of 16.
- **Test.** `AggregateQueueTest.noRequestWaitsBeyondTheDeadlineAndValuesReturnWithin5Seconds`, whose usual latency goes up to 90 ms.
- **Cost.** Under a lasting overload the window no longer rests between the two thresholds. It reaches the upper one about twice a second, and those calls are hedged. That was not measured.
