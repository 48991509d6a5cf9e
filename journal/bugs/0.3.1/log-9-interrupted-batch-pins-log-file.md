# log-9: an interrupted append kept expired records in the log

- **Found by** an independent tester, which is a model.
- **Symptom.** Feature values were in `.wal` files 18 retentions after a scorer was killed during a large batch.
- **Cause.** No cut covers the chunks after a stream's last whole call, so their files were never released.
- **Fix.** A group that has held such a tail for 20 s is replaced, and its deletion releases the files.
- **Rejected.** Dropping the tail without sealing the group: a paused writer could still complete the call.
- **Left.** A replacement needs a scorer in each zone, so the files stay while a zone has none.
- **Test.** `DiskLossTest.releasesTheFilesOfAnInterruptedCall`, which fails if `GroupLifecycle` ignores the tail.
- **Cost.** One group replacement after such a crash.
