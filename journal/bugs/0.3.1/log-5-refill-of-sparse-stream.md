# log-5: the refill of a sparse stream never ended

- **Found by** an independent tester, which is a model.
- **Symptom.** A wiped scorer stayed suspect, and the join's reads timed out.
- **Cause.** A fetch was bounded by the stream's bytes. For a sparse stream it scanned the whole log, timed out, and was repeated.
- **Fix.** Every read, the join's too, covers at most 16 extents, which is 4 MiB of file. A fetch that has timed out in the queue is dropped.
- **Test.** `DiskLossTest.refillsASparseStreamFromALongLog`.
- **Cost.** More calls for a sparse stream. A fetch still needs 2 MiB/s from the disk.
