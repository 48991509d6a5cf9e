# K67: a coordinator waited for good on an unreadable file

- **Found by** a rerun of an independent tester's script, which fails the writes of an ext4 device for 30 ms. The tester is a model.
- **Symptom.** After the restart, ZooKeeper waited with "Input/output error" for the 150 s of the run. It repeated in one of four further runs.
- **Cause.** The failed write had left a range of the transaction log on which every `read` failed, also for `cat`. A failed call was never damage, so nothing replaced the file. A bad sector would do the same.
- **Fix.** A file that can be opened, and that 20 loads in a row cannot read, counts as damaged. As with any damage, the database is set aside only beside a serving majority, and is kept. The log already had such a rule.
- **That was not enough.** One of nine runs still had no quorum, probably since two coordinators failed on one transaction. On a test file, ext4 left a block whose first write had failed without an allocation.
  It was readable from the page cache, and the eviction before a recovery made it unreadable. So the newest log is now read before its eviction too, and if only that read succeeds, it is written again, synced and then verified.
  That happened three times in the next four runs, which passed.
- **Left.** If a majority has files that neither read returns, they wait, since the unreadable ranges may hold acknowledged commits.
- **Test.** `ZooKeeperServiceTest.refillsAServerWhoseLogStaysUnreadable`, which failed before the fix. `DatabaseDirectoryTest` imitates the eviction, and fails if the log is not written again.
- **Cost.** Four more reads of one log at a start. Read errors of over 20 s on one coordinator cause a refill that waiting might have spared.
