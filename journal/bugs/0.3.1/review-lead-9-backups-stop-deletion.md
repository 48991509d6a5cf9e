# Consecutive backups stopped all deletion in the bucket

- **Found by:** an independent reviewer, which is a model, by reading.
- **How it showed:** In the simulator, an abandoned upload stayed for as long as any backup ran.
- **Cause:** `ColdCollector` deleted nothing during a backup. It also took that fact from the joiner's cached state, where unknown meant none.
- **Fix:** The controller's reply has the backup's cut together with the checkpoints. An upload waits only for the backup during which it was first found to be garbage, since no later snapshot can name it. The other readers of the cached value can only make a backup start again.
- **Test:** `ColdStorageTest.aBackupKeepsOnlyWhatBecameGarbageWhileItRan`, which fails without the fix.
- **Cost:** None.
