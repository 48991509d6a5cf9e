# state-14: a backfill made a scorer refuse another caller's old retries

- **Found by:** an independent tester, which is a model.
- **How it showed:** 30 of 68 got 503.
- **Cause:** The first fix of clients-22 shed from half of the limit, where a bulk load keeps the backlog.
- **Fix:** See `clients-22-old-payments-shed-current-ones.md`.
- **Test:** That of clients-22.
- **Cost:** That of clients-22.
