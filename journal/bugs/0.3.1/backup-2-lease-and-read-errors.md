# backup-2: a lost lease, a stale listing or a bad sector spoiled backups

- **Found by:** an independent tester, which is a model, by reading. Shown on a mock location.
- **How it showed:** A command that was paused beyond its lease wrote a manifest of objects that another backup may have pruned, and exited with 0. A deleted manifest that was still listed failed the backup, and so did an unreadable file of a backup directory, every time.
- **Cause:** The lease was checked only before the manifest, and by a flag that a pause leaves stale. Only a checksum mismatch counted as damage.
- **Fix:** The lease is renewed after the manifest, which is deleted if that fails, and before any write or deletion if the last renewal is 30 s old. A missing manifest counts as unreadable. An unreadable file of a directory is copied again.
- **Test:** Three tests of `BackupWriterTest`, which fail without the fixes. The renewal after a pause has none.
- **Cost:** A failover just after the manifest makes the backup start again.
