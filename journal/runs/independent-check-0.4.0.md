# Independent check of 0.4.0

The tester is a model that wrote none of the release's code, except the one fix below. It wrote its own recorder and checker, which use only the public API and commands.
The final runs are of commit **b7083559**, after the last fixes. Their record violates no promise. Two bugs stay open: erasure-14 and ready-1.

## Method

Three client processes sent about 700 payments a second over HTTP, unary gRPC and `ScoreBatches`, with hedges, retries, higher attempts, early labels, redeliveries, reversals and watermarks.
One merchant had 15% of the payments and one card 4%. Ten aggregates covered every function. A fourth process followed the change feed, the status and `flush`. The clock's speed was 720.
All runs shared 8 cores of a machine whose load average was 90 to 160, so they say nothing about the latency bound.

| Run, once each | Faults | Score calls | Label events |
|---|---|---|---|
| 3 nodes | A kill; pauses of a zone for 0.4, 2 and 6 s; a wiped node; a zone's old disks; a wiped zone; the aggregates' threads starved in one, two and three zones; rolling SIGTERM; two zones killed; a full restart | 137,426 | 21,268 |
| 9 nodes, TLS and tokens | The same. Also every joiner and coordinator down, while the scorers restart in turn, and all at once | 267,659 | 39,000 |
| 15 nodes | The first five | 77,408 | 12,854 |

During the faults, each run set a policy, added a source and an aggregate, imported 40,000 rows, erased by ids and by a card, and pinned a version. The first two also promoted the learner.
Up to 32 spill files of aggregate changes existed at once.

## Promises

The counts are comparisons, summed over the three runs. The rules are those of [semantics](../../docs/semantics.md).

| Promise | Compared | Verdict |
|---|---|---|
| 1. No acknowledged record is lost, and none is invented | 1,166,522 expected examples; 19,873 replies of repeated ids | Held |
| 1. With one zone, no write gets 200 | 266 calls | Held |
| 1. A wiped or older disk is refilled without an operator | 9 such faults | Held |
| 2, rules 3 to 5 and 12. One example per window, with the right attempt and label | 1,167,082 examples; 1,170,072 revisions | Held |
| 2, rule 6. Labels are kept once, and held without a prediction | 57,759 labelled ids; 10,897 look-ups | Held |
| 3. Features, score, version and decision are as served | 1,166,782 examples | Held |
| 4. A manifest's windows are complete, and its counts equal the change feed | 125 versions. After an erasure, counts only within the erased ids | Held |
| 4, rule 2. The version is that of the `event_time`, and is whole | 474,371 replies; 4,500 scored again, bit-equal; 5,791 equal retries | Held |
| 5. Scoring goes on without joiners and coordinators, across restarts of scorers | Over 80,000 replies, and 150 of a newly connected Java client | Held after the fix below; ready-1 |
| Rule 1. A cut never changes, and no read goes behind a flush | 1,170,068 changes read during faults; 2,567 statuses; 1,450 look-ups after a flush | Held |
| Rules 7 and 8. A cut has the labels behind its watermarks; frontiers never move back | 1,169,772 revisions; 3,700 cuts | Held |
| Rule 14. Values are exact, fresh and counted once | 3,431,946 of small keys (96% with one admissible value), 267,963 of large keys (7%), 1,055,613 imported (97%) | Held |
| Rule 14. One lost zone, or a stopped join, makes no value missing | Every such phase | Held. Five replies lacked values just after a recovery of 15 nodes on the overloaded cores |
| Rule 15. Decisions follow the policy from one `event_time` | 441,552 replies | Held |
| Rule 18. Erased ids leave every read and the aggregates, and are reported as deleted | 2,051 ids | Held, except erasure-14 |
| Valid requests get no 4xx. Without a controller, an unknown feature or token gets 503 and a wrong type 400 | 506,362 valid calls; 36 invalid ones | Held |
| After SIGTERM, a request without a reply was not stored | 16 rows of streams | Held |

As documented, values were missing while two zones' copies were starved, and after two or more scorers had restarted. None was wrong.

## The checker finds planted errors

Eleven errors were planted in the record of the three nodes, and each was reported: a lost, repeated, invented and erased example, a wrong label, feature, score, version and manifest count,
and a repeated and an altered change. So were 191 of up to 200 aggregate values that were changed by 1 or by 0.1%, in every function. A change within the bounds of concurrent calls cannot be found.

The checker itself had four errors, each found by a false report in an earlier run. It treated no imported key as large, expected `fraud_count` to be missing together with its key's other values,
dated an id that two jobs erased by the later job, and did not allow that the status lists a source as soon as it is added.

## Findings

| Finding | Result |
|---|---|
| After all scorers restarted while the join was down, the Java client could not score for 20 s, against promise 5. A stream's readiness probe waited for the aggregates | [Fixed](../decisions/aggregates-copies.md). On 9 nodes, a new client took 15.7 s for 50 scores before; on 15 it took 4.5 s after. One run each |
| `/readyz` then blamed the log's peers | Fixed: it names the cause |
| `/readyz` still fails for those 20 s | Open: ready-1 |
| A later write of an erased id counts in aggregates until its cut is applied | Open: erasure-14. Only the join has the erased ids, so a fix must replicate them to the copies. `AggregateErasureTest` also shows that the count is right afterwards |

## Earlier runs

Five runs of 3 to 15 nodes, on ff642aac and on builds with the fix, had 628,025 further calls and no violation. One imported 300,000 rows through pauses and a wiped joiner.
On a build with the fix, three scorers got SIGTERM under pipelined HTTP requests: none of 432 unanswered requests was stored, and the last 540 answered ones were.
After a backup and restore, which skips cut numbers, 30 of 30 counts were right.

## Changed tests

The tester read these changes as a second reader.

| Test | Judgement |
|---|---|
| `StaleStateTest`, `ArchitectureTest`, `CompatibilityTest`, `CalendarRun`, `PeerNetworkTest`, `Simulation`'s second audit | As strict, or stricter |
| `RestoredStateTest`, `VersionNumberingTest`, `PartitionStorePropertyTest` | The same assertions |
| `RollbackTest`, `ClockScenarioTest` | As strict for the new rule: both require the 503's own message |
| `ConfigChanges`, with 5 s for a retry | A wrong test: a command that takes 4 s by design never returned. No invariant changed |
| `SimulatedErasures` | **Weaker**, for ids that may have expired before their job ended. A miss of such an id would go unnoticed, in seeds with a retention of 20 s |
| `leave_old_node_behind` | It adds the `nodes confirm` that promise 1 requires. It no longer shows progress without that command |

## Not checked

- The latency bound, the throughput and the capacity; separate machines; power loss, since a kill keeps the page cache; network partitions; full or damaged disks; wrong clocks.
- The true completeness of a window, a paused source partition, calibration, the gate and the reports.
- Expiry, the removal of erased data from files, aliases, reused ids, `label_id`, connectors, cold storage, upgrades, `nodes replace`, `windows add` and `retention set`.
- Spill files on a full disk or across a split of a partition, and the long merges of a large store of aggregates. The code of the spill files was read, and no error was found.
