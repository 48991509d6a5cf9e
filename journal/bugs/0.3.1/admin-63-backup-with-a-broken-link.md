# admin-63: one broken link failed every backup

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the link between two zones cut, `backup` ended five times with `404, cannot read FILE from the nodes [n2]`, although its third scorer reached every node.
- **Cause:** `BackupRoutes` reported every failed read as 404. The command then takes a new snapshot, and does not avoid that scorer.
- **Fix:** After a failed read, the scorer probes the holders. If one is up and does not answer, the reply is 503, and the command reads that piece through another scorer.
- **Rejected:** 503 for every failure. A dead owner or a missing file needs a new snapshot, which would then never be taken.
- **Test:** `HttpBackupTest`, whose first case fails without the fix. The tester's script passes.
- **Cost:** Such a backup is slower, since it tries the other scorers again every 3 s. `--url` must name a scorer that reaches the owner.
