# copies-45: log-43 remains if only a copy's scorers ran beside a newer node

- **Found by:** an independent tester, which is a model.
- **How it showed:** After the restore, their records and the export got 503, and every trainer failed. Once another feature was added, it showed the forgotten one's values.
- **Cause:** `findDiscardedValue` reads only the controller's own node. By reading, the same holds for log-42's groups.
- **Fix:** A node keeps what it discards in `cluster/discarded-entries`, since a restart lost it too. During the recovery, the collector asks each scorer for that between the poll and the commit. If it has a later schema or later groups, `CopyRecovery` commits them and ends the term, and the next term loads them.
- **Rejected:** Asking once, at the start of the first term. A scorer may start later.
- **Left, by reading:** If such a scorer starts over 20 s late, the copy may have given the ids of the newer node's groups to replacements of its own.
- **Test:** `EmptiedPositionTest.aCopyAdoptsAFeatureThatOnlyItsScorersReceivedFromANewerNode`, in four start orders, each of which fails without the fix.
- **Cost:** One small file and one more term in such a recovery.
