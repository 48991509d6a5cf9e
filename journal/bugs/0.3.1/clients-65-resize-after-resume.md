# clients-65: the restore procedure resumed a source before it resized it

- **Found by:** an independent tester, which is a model.
- **How it showed:** Partition 0's heartbeat closed the windows for a partition that had been added after the backup, and 50 examples got label 0.
- **Cause:** The order of the steps in docs/backup.md. A backup cannot know a later resize.
- **Fix:** Features, pins and resizes are repeated before the clients get their tokens.
- **Test:** None, since only the procedure changed. The control of the tester's script follows the new order.
- **Cost:** None.
