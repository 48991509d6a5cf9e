# config-2: a longer retention kept expired records on the disks

- **Found by** a model that tested release 0.4. The records that had expired shortly before `retention set` stayed, unreadable, as long as live ones of their age.
- **Cause.** Erasure follows the expiry time at a distance, and a longer retention stops that time.
- **Fix.** The change [stores where expiry stops](check6-2-backfill-expires-while-the-join-is-down.md). Once it has got there, the join rewrites the blocks, cold objects and attempts with earlier records, the training sample drops them, and older base checkpoints are deleted.
  A row within `dedupe_window` of that time keeps its request id, or a retry would become a new prediction. An attempt before that time stays if its prediction is later.
- **Rejected, by reasoning.** Erasing by elapsed time in general: the deadline has 0.3% of the retention to spare, so any small lag of the expiry would download and rewrite cold objects. A second mark in each file was not needed, since the existing one postpones only the ids.
- **Test.** `RetentionChangeTest.anExpiredRecordLeavesEveryFileByTheDeadlineOfALongerRetention`, with and without cold storage; both fail without the fix. Its earlier form failed for another reason: it looked the payment up before a flush, took it for expired, and so changed the retention while it was live.
  `PartitionStorePropertyTest` runs the rewrite under generated traffic.
- **Cost.** One rewrite of the files at the boundary, of which those that span it stay out of the bucket until expiry resumes. Versions are then reproducible for only 1/32 of the retention. It is off until `upgrade finalize`.
