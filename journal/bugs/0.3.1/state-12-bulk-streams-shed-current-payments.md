# state-12: waiting bulk streams made a scorer refuse current payments

- **Found by:** an independent tester, which is a model.
- **How it showed:** Twelve streams with `wait_on_overload` filled the limit.
- **Cause:** After the first fix of clients-22, each stream could still add one batch.
- **Fix:** See `clients-22-old-payments-shed-current-ones.md`.
- **Test:** `GrpcApiTest.manyBulkLoadsLeaveCapacityForOtherCalls`.
- **Cost:** That of clients-22.
