# state-32: small bulk loads could starve a large batch

- **Found by** an independent tester, which is a model. It was a lead from reading, and was reproduced against the server with a fake log.
- **Symptom.** With `wait_on_overload`, a batch of over a quarter of the limit waited, while later small ones were admitted for 30 s.
- **Cause.** The fix of [state-12](clients-22-old-payments-shed-current-ones.md) admitted whichever batch fitted.
- **Fix.** A batch that has waited for 250 ms reserves the next capacity. A queue of all waiting batches would admit only one for each poll.
- **Test.** `GrpcApiTest.smallBulkLoadsDoNotStarveALargeOne`, which failed before.
- **Cost.** Other bulk loads wait meanwhile.
