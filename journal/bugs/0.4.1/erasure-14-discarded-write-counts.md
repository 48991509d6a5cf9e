# erasure-14: a later write of an erased id counted in the aggregates (partly open)

- **Found by** a model that checked 0.4.0. The write counted for other payments until its cut was applied.
- **Cause.** Only the join has the erased ids, and the copies store a request before it is logged.
- **Fix.** The controller publishes the hashes of the last 16,384 erased ids to the scorers, which send no write of those to a copy. That covers the retries of an erased payment, since only a current request reaches the copies.
- **Tests.** `AggregateErasureTest.aDiscardedWriteDoesNotCountBeforeItsCutIsApplied`, which failed before, and `ErasureTest.recentErasuresArePublishedOnlyAfterTheUpgrade`.
- **Cost.** That write's own aggregates are missing. After the first erasure, each request takes one more hash and a binary search; this was not measured. Up to 150 KB in the metadata and in each scorer's stored state, from `upgrade finalize` on.
- **Open.** An id that is reused after more erasures, or on a scorer that has missed one, counts as before. `aDiscardedWriteOfAnEarlierErasureDoesNotCountBeforeItsCutIsApplied` is expected to fail.

| Option for all ids, by reasoning | Why not |
|---|---|
| Every hash on each scorer | Tombstones never expire, so 10 million take 80 MB of each heap, and of each transfer |
| A Bloom filter of fixed size | It is correct, since a false positive only has missing values. But one of 1 MB would leave most payments without values after 4 million erasures |
| Tombstones in the copies' stores | The write may have any key, so every shard needs all of them, and storing a row would need a read |
