# operator-1: one wrong clock deleted every backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the controller's clock 30 days ahead, `backup` deleted all earlier backups, and `restore` refused the new one.
- **Cause:** The snapshot had the controller's own wall time.
- **Fix:** It has the wall time of the cut, on which the zones agree. Pruning uses the earlier of that and the command's own clock.
- **Test:** `BackupWriterTest.aClusterClockThatIsAheadDeletesNoBackup`, which fails without the second part. Only the script covers the first. The tester's script passes.
- **Cost:** None. A manifest that 0.3.0 wrote with a wrong time keeps it.
