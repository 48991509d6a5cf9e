# K42, K43: expired records were kept without a bound

- **Found by:** a model that listed the documented limits.
- **A frontier stands still.** It postpones [expiry](../../decisions/expiry.md), and the status says so. A limited wait was tried first, and lost examples.
- **Backups stop.** No node has the location or its credentials, so `backup prune` deletes there. One wrong clock must not delete the only copy of a lost cluster, so the newest intact backup
  also needs `--include-newest`. A bucket's lifecycle rule cannot do it, since new backups share old objects.
- **No trainer runs.** [A joiner trains](../../decisions/expiry.md#trainings-copies).

## Still open

- **Aliases.** Rule 11 says that an alias names its request id for good, and a conflict lists that id.
