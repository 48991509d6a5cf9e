# clients-22: old payments that waited for the join made a scorer refuse current ones

- **Found by** two independent testers, which are models; the second called it core-12.
- **Symptom.** During a backfill without `wait_on_overload`, a joiner was killed. Up to 218 of another caller's 510 current payments got 503.
- **Cause.** Since the fix of K15, a look-up waits for up to 5 s, and its request counts towards the limit that admits every request.
- **Fix.** Once three quarters of that limit are in use, a request that needs a look-up is shed. The first fix shed from half, where a bulk load keeps the backlog, so a
  backfill alone refused 30 of another caller's 68 old retries (state-14).
- **Test.** `RetryScenarioTest.oldPaymentsThatWaitForTheJoinLeaveCapacityForCurrentOnes`, which failed before.
- **What the fix missed.** Each stream with `wait_on_overload` could still add one batch, so twelve filled the limit, as a further tester showed (state-12). Beyond half of the limit, such a batch now
  waits unless its message fits within three quarters. `GrpcApiTest.manyBulkLoadsLeaveCapacityForOtherCalls` failed before. One batch of over half of the limit can still fill it.
- **Cost.** Old payments get 503 at three quarters of the backlog, and a bulk load waits sooner under overload.
