# Leads on the log and the operator's tools that were ruled out

Models listed these leads, and a model judged them by reading. None was run.

| Lead | Why it loses no data |
|---|---|
| `TransactionLogCheck.hasRecordAfter`: a power loss keeps a later unsynced record and tears an earlier one | It counts as damage, and the database is kept until a quorum can refill it. Nothing tells it from a damaged record that was acknowledged, so truncating it would be the unsafe choice. If it hits a majority at once, which needs several unsynced records on each, the coordinators wait for a restore |
| The same check truncates a damaged last record that was acknowledged | That is an older disk, for which `VoteGate` makes the server wait |
| ZooKeeper's own reloads pass no check | Since log-6 the server stops and verifies its files, and since K2 a follower checks its leader after every election |
| `Listing.hasReached` counts failed allocations | The saved listing counts only listed files. One in preparation is adopted with length 0, which reaches no later position |
| `AgentStorage.loadStateEntries` takes a failed read for absence | The file is a cache, so the node is then as on an empty disk. The log has its own copy of the groups, and the identity directory has the tokens. Refusing to start would let one bad sector stop a node |
| A rehearsal's backup to its source's location prunes the source's backups | See `backup-3-rehearsal-becomes-newest.md` |
| An interrupted `restore` leaves an incomplete output or cold prefix | It only reads the backup, and does not exit with 0. It must be repeated with a new output directory |
