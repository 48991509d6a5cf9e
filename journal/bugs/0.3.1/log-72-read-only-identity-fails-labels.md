# log-72: a healthy scorer with a read-only identity directory confirmed no labels

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by:** an independent tester of the fix of [core-62](core-62-unwritable-position.md), which is a model. That fix caused it.
- **How it showed:** After `chmod -R a-w` on a running scorer's identity directory, the status stayed healthy. Once another scorer stopped, every label got 503.
- **Cause:** Commits wrote the position through an open handle, while the sync for labels opened the file again.
- **Fix:** That of [K16](K16-rollback-with-identity-directory.md): one handle writes and syncs every position, and labels have no path of their own.
- **Test:** `DiskLossTest.acknowledgesLabelsWhileThePositionFileCannotBeOpened`, which fails without the fix. The tester's script passes.
- **Cost:** That of K16.
