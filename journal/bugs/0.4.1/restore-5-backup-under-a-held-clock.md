# restore-5: a backup under a held clock was pruned within `--keep`

- **Found by** a model that tested 0.4.0. After a pause of 2 days, a backup from before `clock confirm` was deleted at an age of 7 s, with `--keep 1d`.
- **Cause.** A backup was dated by its cut's time, which is only a lower bound while the clock is held.
- **Fix.** The snapshot also has the clock's lag. A backup's age counts from the upper bound, for pruning and for `restore`. The present, against which other backups are pruned, is still the lower bound.
- **Rejected, by reasoning.** Dating the whole snapshot by the upper bound: if every machine's clock is wrongly ahead, that backup would prune all earlier ones.
- **Test.** `BackupWriterTest.aBackupUnderAHeldClockIsKeptForAsLongAsAnyOther`.
- **Cost.** If the step that held the clock was false, that backup stays until a later one has expired.
