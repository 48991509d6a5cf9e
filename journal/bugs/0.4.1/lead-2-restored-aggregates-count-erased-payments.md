# lead-2: a restored cluster's aggregates counted the payments of `--erasures`

- **Found by** a model that read 0.4.1 before its release. On real processes, with 600,000 ids in the file, an erased card had `card_count` 10 for 11 s.
- **Cause.** Clients' reads wait for the restore's erasure, but the copies were built from the join at once.
- **Fix.** A copy follows no cut before the last erasure's.
- **Test.** `AggregateErasureTest.aRestoredClusterCountsNoPaymentOfItsErasuresFile`.
- **Cost.** The values are missing until the tombstones are joined.
