# backup-1: a full location was never pruned

- **Found by:** a model, by reading.
- **How it showed:** Once a location was full, every backup failed, although it held expired backups.
- **Cause:** Only a successful backup deleted any.
- **Fix:** After a failed write, the command deletes the expired backups that are older than the newest intact one, and the objects that nothing names. It then copies once more. Pruning before every backup was rejected: if the cluster is what is damaged, the older backups may be the only usable ones.
- **Test:** `BackupWriterTest.aFullLocationIsPrunedExceptForItsNewestIntactBackup`, which fails without the fix.
- **Cost:** A failed write reads the newest backup once. A location without room for two backups' distinct files still fails, as does a full one of 0.3.0.
