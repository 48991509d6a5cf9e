# K42, K43: expired records were kept without a bound

- **Found by:** a model that listed the documented limits.
- **A frontier stands still.** It postpones [expiry](expiry.md), and the status says so. A limited wait was tried first, and lost examples.
- **Backups stop.** No node has the location or its credentials, so `backup prune` deletes there. One wrong clock must not delete the only copy of a lost cluster, so the newest intact backup
  also needs `--include-newest`. A bucket's lifecycle rule cannot do it, since new backups share old objects.

## Still open

- **No trainer runs.** The trainer reads every cut's changes from the join, and stops for good at `EXPIRED`. Skipping them, as after `declare-data-lost`, would make the manifests' counts wrong and a committed round give other bytes, so it would trade a late erasure for a wrong answer. Erasing only the rows that no unread cut changed would not be enough: the newest trainer checkpoint holds the sampled records, and only a trainer can write its successor. Neither was built. `ExpiryBoundaryTest.anExpiredRecordIsErasedWithoutATrainer` is expected to fail.
- **A command that resets training** was considered and not built. A trainer that can run catches up by itself. For one that cannot, a reset needs the manifests' counts in the join, and a learner and a gate that start from the live examples.
- **Aliases.** Rule 11 says that an alias names its request id for good, and a conflict lists that id.
