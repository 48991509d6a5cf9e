# log-71: a coordinator that started empty skipped the recovery of a copy

- **Found by:** an independent tester, which is a model.
- **How it showed:** The copy lacked one coordinator's data directory, and that node won the first election. Cut numbers were used again, and after the restore 40 examples had 0 of 20 positives.
- **Cause:** An emptied position counted only beside stored state entries.
- **Fix:** It also counts on an empty data directory, as does a history that peers supplied without a position. [The other members](copies-42-emptied-position-drops-a-watermark.md) still decide whether this is a copy.
- **Test:** `EmptiedPositionTest.aCopySkipsCutNumbersWhicheverCoordinatorStartsEmpty`, which fails without the fix for the coordinator that wins. The tester's script passes, with the empty coordinator as controller in all 10 attempts.
- **Cost:** None.
