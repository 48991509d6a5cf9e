# replica-1: a destroyed block of ZooKeeper's log stopped the cluster

- **Found by** a tester, which is a model, with real ext4 volumes and reboots.
- **Symptom.** Every node lost power during an fsync, and each block that was being written read as zeros. Every coordinator then waited for a zxid that none had. No command helped.
- **Cause.** ZooKeeper appends inside the block that holds its last committed transactions, and all three servers write that block at the same time. The log's own files were protected against this, and these were not.

## Fix

The last record of each fsync is padded to the end of its 4 KiB block, so no synced block is written again. The padding is inside the record's body and its checksum, after the transaction, where
ZooKeeper's readers ignore it. So release 0.4.0 reads the same files. `FailStopFiles` holds back the newest record until it knows whether that ends the fsync.

| Option | Verdict |
|---|---|
| A copy of the last block in a second file, as `TailCopies` keeps for the log | A second fsync for each commit, and a repair at each start |
| That copy at the end of the same file | Release 0.4.0 takes anything but zeros after the records for damage |
| A record that only pads | It needs a zxid, which only the leader assigns |
| **Pad the last record** | One fsync, the same format, and nothing to repair |

Only the last was built. The same mistake elsewhere: the truncation of a torn end wrote its last block in place, and now replaces the file. ZooKeeper synced neither the directory entry of a new log nor
a truncation that its leader ordered.

## Tests

`PowerLossTest.keepsEveryCommittedTransaction` leaves each written block old, new, zeroed or overwritten, over 40 seeds, and loads the result with ZooKeeper's classes.

## Cost

A commit takes at least 4 KiB of the file, so a log of 2,500 to 5,000 small commits has 10 to 20 MB. The device wrote that block for each fsync before, too. Each new log costs one more fsync, of its directory.

## Left

A cluster that release 0.4.0 left in this state resumes only if some coordinator still has every commit. Otherwise the bytes are gone, and it needs a restore.
