# check5-1: a restore expired held labels by the backup's retention

- **Found by** a model that tested the fix of [ops-5](ops-5-restore-expires-by-the-earlier-retention.md). The retention went from 12 hours to 30 days after the backup. 20 frauds that waited for their aliases became unmatched, and an early cut got 410.
- **Cause.** That fix holds only `Expiry.time`. Held labels, cuts, versions and policies follow the cut's time, so the predictions survived without those labels.
- **Fix.** All of them ask `PipelineConfig.getRetainedTime`. Before its first cut, a restored cluster commits a version of the configuration in which that time stands still, and the first `sources resume` commits one that ends it.
  `retention set` in between keeps the suspension. So do the trainer's samples, since [check6-1](check6-1-restore-empties-the-training-sample.md). Requests are still checked against the present time.

| Option, by reasoning | Verdict |
|---|---|
| Hold the deletion time with `CutSummary.expiryLag` | No new format, but the lag would change in every cut, and `CutTable` keeps each change in its manifest. Purges of erasures would stop too |
| Restore with a very long retention, and shorten it at the resume | No new format, but every period that derives from the retention grows, the erasure deadline too, and the API shows it |
| A time in each cut | Each reader of the retention would have to apply it, and the join would need another table |

- **Tests.** `RestoredRetentionTest`, and `PartitionStorePropertyTest.everyQueryMatchesTheNaiveJoinWhileExpiryIsSuspended`.
- **Cost.** A restore raises `config_version` by two. `ConfigChange.Retention` has one more component, which is written only after `upgrade finalize`.

## check5-1b: a backup from before `upgrade finalize`

- **Cause.** The restored cluster kept the backup's protocol version, which has no suspension.
- **Fix.** A restored cluster is a new one, so it starts at its first controller's highest version. The first two options above would have worked without that, at their costs.
- **Tests.** `RestoredRetentionTest.labelsOfABackupFromBeforeTheUpgradeOutlastTheRetention`, which failed before, and `BackupRestoreTest.aBackupFromBeforeTheUpgradeStartsAtTheVersionOfANewCluster`.
- **Cost.** That cluster cannot roll back, and a node of 0.4.0 stops with a message about the version. The backup is unchanged, so 0.4.0 can restore it.
