# log-41, log-44: a recovered copy had a watermark past its lost labels

- **Found by** an independent tester, which is a model.
- **Symptom.** A source sent a heartbeat to a copy whose ZooKeeper waited, or the copy's repair fetched one from a newer scorer. After the recovery, 40 examples had none of their 20 positives, before `sources resume`.
- **Cause.** That watermark entered the copy's first cuts, and so its backup. Only the restore holds the sources.
- **Fix.** The first term of a copy makes the collector ignore the watermarks that are logged until [every scorer](copies-43-late-node-brings-a-watermark-back.md) has reported. Higher ones count, so no client may reach the copy from then on, as the runbook says.
- **Rejected.** Ignoring all of a copy's watermarks: a node that has only lost its identity directory starts in the same way, and would stop a live cluster's.
- **Test.** `CollectorTest.aCopyIgnoresTheWatermarksFromBeforeItsRecovery`, which fails without the fix. Both of the tester's scripts pass.
- **Cost.** If such a node begins a term, a watermark that was in no cut yet counts only once a higher one follows.
