# replica-2: a torn group commit of ZooKeeper counted as damage

- **Found by** a tester, which is a model, with real ext4 volumes and reboots.
- **Symptom.** Every node lost power, and one zone its disk. In a second zone the last fsync had stored its later sectors without the first. That server waited for a quorum without itself, which the empty one could not form.
- **Cause.** `TransactionLogCheck` took a valid record after an invalid one for proof that the invalid one had been synced. But one fsync may cover several records, and after a roll two files.

## Fix

Each record ends with the offset at which its fsync began (`RecordTrailer`). Only a record of a later fsync proves damage. A log is synced before the next begins.

Records of earlier releases have no such offset, so their tears cannot be told from damage. They are truncated too, which releases a cluster that is already stuck. That is safe since a truncated log is an
older disk: its server accepts no leader below the zxid on tmpfs, or after a reboot below that of any other coordinator. The original stays in `zookeeper/truncated/` until the server serves.

| Option | Verdict |
|---|---|
| Truncate at every invalid record, without offsets | `nodes confirm` would then release a server whose damage is evident |
| One fsync for each record | A slow disk could never catch up |
| Truncate only once all coordinators answer and no quorum is possible without this one | Needs a new status and state, and leaves a torn server stuck beside an absent zone |
| **An offset in each record** | Built |

A wrong guess: that a gap between two files could be handled after loading. ZooKeeper refuses it during the load, which 3 of 40 seeds showed.

## Tests

`PowerLossTest` tears commits of both forms, and requires that damage before the last commit still counts. `ZooKeeperServiceTest.recoversFromTornGroupCommitsOfAnEarlierRelease` starts three servers in the stuck
states of this bug and of replica-9. The scenario `power-loss` now reboots its nodes, and CI runs it and `planted-no-fsync`.

## Cost

20 bytes for each record. In the last two logs that an earlier release wrote, real damage is truncated instead of set aside.
