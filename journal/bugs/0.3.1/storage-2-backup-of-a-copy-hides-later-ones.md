# storage-2: the backup of a recovered copy hid the original's later backups

- **Found by** an independent tester of the fix of backup-4, which is a model.
- **Symptom.** The original cluster returned after its copy had been backed up. `restore` then chose the copy's backup over the original's later ones.
- **Cause.** That fix took a higher cut with an earlier time for a wrong clock. But a copy has the same cluster id, and skips cut numbers.
- **Fix.** Neither cuts nor times give the order, so `restore` takes the backup that was appended to `manifest-index` last. If the index cannot tell, it goes by time, and skips only a superseded backup from the future.
- **Test.** `BackupWriterTest.theLastWrittenBackupIsTheNewestWhateverItsCutAndTime`, which failed before the fix. The tester's scripts of storage-1 and storage-2 pass.
- **Cost.** One more read of the index.
