# operator-5: a paused scorer stalled a backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** 200 MB took 125 s instead of 9.
- **Cause:** Each call to that scorer waited 60 s, and excluded it for 3 s.
- **Fix:** While a backup's call is pending, `/healthz` is checked every 2 s. A scorer that does not answer that is skipped until it does, unless it is the last. Other commands keep the 3 s exclusion.
- **Test:** `UnresponsiveScorerTest`, which fails without the health check. The tester's script passes.
- **Cost:** One health check per 2 s of a slow call.
