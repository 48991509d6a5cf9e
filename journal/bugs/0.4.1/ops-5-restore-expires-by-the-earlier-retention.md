# ops-5: a restore deleted predictions before a longer retention could be repeated

- **Found by** a model that tested 0.4.0. The retention went from 12 hours to 30 days after the backup. In the restored cluster, 0 of 20 predictions that were 13 hours old were readable.
- **Cause.** The first cut has the present time and the backup's retention, and `retention set` needs a running cluster.
- **Fix.** The expiry stays at the backup's until the first `sources resume`, which the runbook puts after the repeated changes. The cuts record it, so no format changes. [check5-1](check5-1-restore-expires-held-labels.md) extends it to labels, cuts and versions.
- **Rejected, by reasoning.** An option of `restore`: an operator who follows the runbook of 0.4.0 would still lose the data.
- **Test.** `SourceHoldTest.nothingExpiresBetweenARestoreAndTheFirstResume`.
- **Cost.** Predictions that had expired since the backup are readable until that command. `restore` still refuses a backup that is older than its own retention, which deletes nothing.
