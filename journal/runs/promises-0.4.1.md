# The documents against the contract, for 0.4.1

A model listed where the documents of 0.4.0 promised less than the contract, contradicted each other, or had dropped a promise of 0.3.0. This is what became of each. The verdicts come from reading, unless they name a test.

## Less than the contract

| ID | Difference | Verdict |
|---|---|---|
| X1 | A p99 of 25 ms in every second | **Not kept** at the largest workload, or on VMs whose hosts take CPU time. [The time](where-the-time-goes.md) goes to syncs and collections |
| X5 | A machine that is restored with its memory may answer for what it lacks | Cannot be kept. Its disk, tmpfs and process agree, so only asking both other zones for every write would expose it, against promise 5 |
| X6 | An imported model passes no gate | No difference: promise 4 is about training. Imports, promotions and rollbacks now pass the same checks of features |
| X9 | 503 for an unknown name or token, without a controller | **Not kept.** A scorer that has missed `features add` cannot tell the two cases apart, and a 400 would make a caller drop a valid payment. A quorum of scorers could tell, if every command waited for two zones' scorers as a policy does. That was not built |
| X12 | A look-up over 40 MiB gets 413; unmatched labels are listed for one `retention` | Stated limits. Without the second, rule 13 could not hold for labels |
| X13 | Under 266 frauds, only watermarks count | No difference: rule 8 says so |
| X14 | 0.4.0 removed a metric and renamed a code | Released, with the mechanisms that they named. 0.4.1 removes none |
| X15 | Training is wrong on some days | **Not kept**; see the README's known issues |
| X18 | 60 days at full rate are extrapolated | Unchanged. No run of that size is possible here |
| X22 | Wrong clocks in every zone expire data | True only for small steps, which look like an outage. The changelog now says so |
| X29 | A backfill may get no example | Fixed (record-4, check6-2), and the exception is gone |
| X30 | The clock waits for `clock confirm` after 10 minutes | Cannot be kept together with rule 13: a long outage and a wrong time source give the same readings, and following the second deletes data |
| X31 | Values are missing if two scorers restart while the join is down | No difference: that is a further fault, and rule 14 allows missing values. "Normally under 5 s" does not cover a flood |
| X32 | Erased ids stay on disk, and a rewritten one counts in aggregates | **Partly kept**: erasure-7 and erasure-14. Discarding later writes needs a hash of each id |
| X33 | `join quarantine` skips an entry | An operator's explicit loss, as `declare-data-lost` is. Both need `--yes` |
| X34 | No decision for a named version; all are approved before a first threshold | A backtest decides nothing. The second now lasts only while there are too few payments (workflow-6) |
| X35 | Intervals cover less than 95% | See [the report's design](../decisions/quality-report.md) |

X36 to X40 were contradictions between documents, and are corrected. X37 had already left the contract.

## Dropped since 0.3.0

The list gave only IDs, so the pages of 0.3.0 were compared with today's. These promises still held, and are back in the documents:

| Promise | Evidence |
|---|---|
| Aliases are fsynced in two zones, and have their own namespace | `checks`' `aliases-*` |
| No node needs a restart after full disks | `FullDiskTest`, `checks`' `full-disks-*` |
| Unneeded cold objects are deleted within hours, and listings may lag | `ColdStorageTest` |
| An unfinished backup is never restored | `BackupWriterTest` |
| ZooKeeper's ports accept only coordinators; files are readable by their owner alone; logs and metrics hold no feature value or token | `DeploymentTest` |
| The pages load nothing from elsewhere | Their content security policy |

Not restored: the gate's thresholds, which are no contract and have changed, and the steps for upgrades from 0.2.0, which the changelog has. The replaced promises follow the contract of 0.4.

## Weakened tests

| ID | State |
|---|---|
| T1 | `AggregateDeadlineTest` runs processes with the default deadline, through a pause and a kill. It fails if calls are not hedged. The tests of exact values keep 10 s, since they would otherwise assert a speed |
| T2 | `checks/README.md` has no exception for false declines |
| T3 | Unchanged: X9 |
| T5 | Unchanged, and right: another client's watermark says nothing of the audited labels. On a cluster of its own, the auditor checks rule 1 |
| T6 | The auditor compares replies with examples (record-1). A large key may lag by 100 ms, and by 1 s only near a failure |
| T7 | They follow the contract of 0.4 |
