# clients-23: the Java client reported `INVALID_ARGUMENT` for a stored payment

- **Found by:** an independent tester, which is a model.
- **How it showed:** A hedge refused a time that was 62 s ahead, and the paused scorer accepted it 3 s later.
- **Cause:** The first refusal was final, although another send's outcome was unknown. `sendLabels` had the same mistake after a failed attempt.
- **Fix:** A refused row waits for the other sends, and takes a score from any. If one has no certain outcome, the code is `UNAVAILABLE`.
- **Test:** `BatchDispatcherTest.theRefusalOfAHedgeWaitsForTheFirstSend`, `UnaryCallsTest`.
- **Cost:** During a fault, an invalid request can wait for its timeout, and needs a second call to get its final code.
