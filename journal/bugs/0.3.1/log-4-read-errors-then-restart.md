# log-4: read errors and a restart left every replica suspect

- **Found by** an independent tester, which is a model.
- **Symptom.** After 25 s of read errors on all nodes and a restart, no `flush` or watermark succeeded, although every file was intact.
- **Cause.** The suspicion was durable, but the extent of the loss, which ends it, was in memory alone.
- **Fix.** `log/state` holds the known losses. A replica that cannot read a file at its start also retries for 10 minutes, not 10 s, while a peer is suspect and so cannot refill it.
- **Left.** Two members whose files stay unreadable for 10 minutes from their start still wait for `declare-data-lost`. Their files are kept.
- **Test.** `DiskErrorTest.recoversFromReadErrorsOnEveryReplicaAcrossRestarts`; both cases failed before the fix.
- **Cost.** `log/state` has a new format, `LJRS` 1, since `LJLS` 2 was taken. The old one is read as having no known loss.
