# operator2-1: a restore revived the expired payments of an erased card

- **Found by** a model that tested 0.4.1 before its release. Ten payments of a card expired after the backup, so `erase --feature` did not list them. After `restore --erasures`, look-ups and exports showed them, also for a while after `sources resume`.
- **Cause.** Since [ops-5](ops-5-restore-expires-by-the-earlier-retention.md), a restored cluster expires nothing before the first resume, and nothing told it what its source had expired. A longer retention then kept those payments for good.
- **Fix.** The restore's first change of the configuration has its time. Reads hide what had all of its examples in the backup and was past the retention at that time, until a longer retention covers it.
  `erase --feature --output FILE` also appends the cluster's lineage id and expiry time to `FILE.expiry`. `restore --erasures FILE` hides the earlier payments at once and expires them, whatever the retention.

| Option, by reasoning | Verdict |
|---|---|
| `erase` lists the expired payments too | They leave the disks on a schedule that does not depend on `--keep` |
| The restore repeats the selection by feature | It would discard later writes of those ids, which another cardholder may have reused since they expired |
| The expiry time as a line of `FILE` | It could not be lost, but the contract gives that file one id a line |
| Only the hiding | It cannot tell whether a payment expired before or after a longer retention |

- **Tests.** `RestoredRetentionTest.whatTheSourceHadExpiredAtAnErasureNeverReturns`, `ExpiryTimeFileTest` and `EraseCommandTest`.
- **Cost.** Operators keep a second file. `ConfigChange.Retention` has one more component, which only a restored cluster writes, at protocol version 6. The status of an erasure has `lineage_id` and `expiry_time`.
- **Limit (operator2-1b).** Without `FILE.expiry`, as after an erasure by 0.4.0, a longer retention in the restored cluster still shows those payments, and so does a backup that lacks some of their examples. Without it, `fraud_count` has them until the resume, and the trainer's samples do in any case.

## Found in this fix by another model

| ID | Cause | Fix | Test |
|---|---|---|---|
| check9-2: `fraud_count` counted an erased card's expired payment until the resume | The copies follow the cuts' expiry time, which stands still | They take the source's expiry time too | `AggregateErasureTest.aRestoredClusterCountsNoPaymentThatItsSourceHadExpired` |
| check9-3: a second restore of one backup ignored the first restored cluster's line | The line had that cluster's id | It has the time of the first `init`, which restores keep | `EraseCommandTest` |

After a mistaken `retention set`, the file also expires what the backup was to bring back. `restore` now prints that time, and how to restore without it.
