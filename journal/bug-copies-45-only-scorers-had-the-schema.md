# copies-45: log-43 remains if only a copy's scorers ran beside a newer node (open)

- **Found by:** an independent tester, which is a model.
- **How it showed:** After the restore, their records and the export got 503, and every trainer failed. Once another feature was added, it showed the forgotten one's values.
- **Cause:** `findDiscardedValue` reads only the controller's own node. By reading, the same holds for log-42's groups.
- **Fix:** None was tried.
- **Test:** `EmptiedPositionTest.aCopyAdoptsAFeatureThatOnlyItsScorersReceivedFromANewerNode`, expected to fail.
