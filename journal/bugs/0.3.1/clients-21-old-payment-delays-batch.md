# clients-21: one old payment delayed the Java client's current ones

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 1% of the payments two hours old, 30 to 80 current ones took over 1 s whenever a joiner was killed.
- **Cause:** A batch has one reply, and since the fix of K15 an old row waits for the join's failover.
- **Fix:** Discovery names the retry horizon, and older requests get pipelines of their own, from the first such request on. Separate batches on the same stream would not do: a waiting batch counts as its scorer's delay, which ends hedging.
- **Test:** `JavaClientTest.anOldPaymentSharesNoPipelineWithCurrentOnes`. It asserts the separation, since no test asserts a latency.
- **Cost:** Twice the threads and connections, in a client that sends old payments.
