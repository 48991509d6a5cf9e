# Independent check of replacements, back-pressure and outside systems in 0.4

The tester is a model, and wrote none of the code that it checked. Its local clusters ran on 3 cores of a loaded machine. Each figure is from one run.

## Finds

| Find | How it was shown | Fix |
|---|---|---|
| A replaced machine's acknowledgement counted for a writer outside its log group, and a barrier missed the record | Two tests in `NonMemberWriterTest`, once the simulator could run two machines under one id | [Confirmations name replaced members](../decisions/log-guest-writes.md#replaced-machines) |
| A Delta Lake table was imported with the files that its log had removed | A directory with that layout: 24 rows for 12 payments | A directory with `_delta_log` or `.hoodie` is refused. Iceberg's `data` directory has no such mark |
| While the join was down, eight senders of 1,000 labels starved a sender of 10,000, the batch of `labels import` | 60 of 60 batches got 503 | One batch at a time may exceed its share. 4 of 4 were accepted. That adds at most 10,000 labels a second on a scorer |
| The Java client gave an attempt 2 s, and the throttle delays 10,000 labels by 2.4 to 4 s after it has logged them | By reading | The attempt's timeout grows with the batch. 100,000 labels then took 28 s |

A wrong guess: three random seeds in which `nodes replace` never replied looked like a deadlock. Its reply was lost, and rebooted machines then waited for the zone whose identity the reply holds.
`nodes confirm` ends that, so the runbook and the simulated operator now run it.

## The runbook

Three nodes with every role and TLS, so each replacement is a coordinator and a whole zone. The steps ran twice: under the audit of `checks` (9,454 score calls, 16,644 example revisions, 92 models),
and under its audit of aggregates (77,165 values). Neither found a violation. Both runs predate the fixes above.

| Step | Result |
|---|---|
| `certificates renew` twice, with the files copied one by one; again after the replacements | Every node served the new certificate, and clients with the first `ca.pem` went on |
| A dead node, while a second is paused | 503 |
| Then a request whose reply is dropped, and the command three times | One replacement. The old machine exited with 78 when it returned, and answered no call |
| A paused node, which resumes after the new one is refilled | It exited with 78 within 2 s, and answered none of three calls |
| A live node, with another coordinator killed 50 ms after the request | The repeated command succeeded once that one was back |
| A second node is down before the new machine starts | The two scored, and cuts waited for the third |
| Every node is killed and started | `under_replicated_count` returned to 0 |

Simulator seeds 5,000,000 to 5,000,039 pass. In two of three, machines are replaced among the other faults, and the old one runs on, perhaps behind a partition, or returns.
The simulator has no real ZooKeeper. That its ports refuse the old certificate is in `DeploymentTest`; a replaced coordinator without TLS behind a partition was not run.

## Changed fault tests

The author of the fixes edited three of an earlier tester's scripts, so the author's passes were of the edited ones.

| Script | The original, with the edits reversed | Verdict on the edit | The project's test |
|---|---|---|---|
| load-1 | A set-up error: it waits for under 140 MiB free, and the log now stops at 456 MiB | As strict: the log must still be full and scoring down, and the verdict is unchanged. The control's outage is milder. It passed, 52 s after the outage | `OutageScenarioTest.truncatesALogThatHasFilledTheJoinersDisks` was weaker, since it enlarged the disks before scoring had to resume. It now requires that first. It still does not require the whole backlog to be joined on them |
| load-2 | 296 of 296 old payments succeeded, with a lag of 16 s in the last sample before them. Then a set-up error, since the lag had fallen to 3.8 s | Stricter on the lag, but it passes without any lag too, and then tests nothing about old payments | `RetryScenarioTest`'s tests with a slow join, and `LabelThrottleTest` |
| load-3 | Not recovered. It used `init --add`, which still refuses a coordinator | The same verdict, through the contract's command | `DeploymentTest.aLiveCoordinatorIsReplacedAtANewAddress` |

`RunningClusterTest.aPolicysDecisionReachesRepliesRecordsAndExports` is as strict on every decision. It no longer requires one record, which the contract does not promise.

## What held

| Subject | Trial |
|---|---|
| The throttle, with the join down and a replay | Heartbeats took at most 40 ms, and batches of 10 labels 70 ms. None failed, and the p99 of scoring was at most 14 ms |
| SIGTERM | 16 threads of grpcio failed only at their next connection. The Java client failed no call at 500 a second |
| The health service with TLS | `Check` and `Watch` answer without a token |
| A TCP proxy | Both imports, an export and the status |
| Directories and Parquet | Hive partitions with escapes and nulls; Spark's layout with INT96, an empty part and `_temporary`; a part whose column is all null; pandas' categories and index; gzip parts. Every value was compared. Parts of which only some have pandas' `__index_level_0__` are refused, with the columns named |

The dead-letter topic was only read. Any refusal of a copy, not only one for its size, lets the message with the headers alone replace it, if the topic accepts that one a moment later.

By reading, and not run: a scorer that was down during a replacement serves the new machine only once a coordinator or a third scorer has told it.
