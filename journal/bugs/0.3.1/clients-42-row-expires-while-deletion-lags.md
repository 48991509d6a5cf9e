# clients-42: `payments import --skip-expired` failed after a restore

- **Found by:** an independent tester, which is a model, by reading. Another showed it on a running cluster.
- **How it showed:** A row that expired between its check and its request ended the import with `DEADLINE_EXCEEDED`. A file that spans the start of `retention` has such rows in every run.
- **Cause:** While deletion lags, an expired payment gets 503 instead of 400. The import skipped a row only for the 400.
- **Fix:** The import reads the cluster clock for each chunk, and again after a row's failure, and skips what has expired by then.
- **Test:** `ImportOrderTest.skipsAPaymentThatExpiresAfterItsCheck`.
- **Cost:** With the option, one more call for each chunk. A row that expires in flight delays its chunk by the client's timeout of 10 s.
