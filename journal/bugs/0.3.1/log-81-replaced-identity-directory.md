# log-81: a scorer stopped saving the log's position once a copy replaced its identity directory

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by:** an independent tester of the fix of [K16](K16-rollback-with-identity-directory.md), which is a model. That fix caused it.
- **How it showed:** An identical copy replaced a running scorer's identity directory. The scorer later started on an older data directory while the other holder of 20 acknowledged labels was down, and `flush` passed those labels.
- **Cause:** `PositionFile.saveAndKeepOpen` opened the path once, so later positions went to the unlinked file. The other positions use `save`, which opens the path each time.
- **Fix:** Each save opens the path. If that fails it uses the previous handle, so [log-72](log-72-read-only-identity-fails-labels.md) stays fixed and a save needs no free file descriptor. Reopening only in the periodic save would miss the commits before it.
- **Test:** `DiskLossTest.detectsOlderDiskAfterTheIdentityDirectoryIsReplacedByACopy`, which fails without the fix.
- **Cost:** Two `stat` calls, an `open` and a `close` per commit, beside two fsyncs. Not measured.
- **Limits, from reading the code:** A copy lacks the positions saved between copying and replacement until the next save, and gets none while the node cannot open it. It is then an older identity directory, the open case of K16.
