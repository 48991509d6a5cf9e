# clients-33: a fast caller outran the backpressure of `scoreWhenReady`

- **Found by:** an independent tester, which is a model.
- **How it showed:** Over throttled links, a third of 100,000 payments timed out.
- **Cause:** The fix of api-4 saw only encoded batches, and not the rows that waited for the I/O thread.
- **Fix:** `scoreWhenReady` also waits while 2,048 rows are queued.
- **Test:** `JavaClientTest.scoreWhenReadyWaitsForABusyThread`.
- **Cost:** Two atomic operations per request, which were not measured.
