# Check of configuration changes and rolling upgrades

The tester was a model that had written none of this code. It followed the docs on three-process clusters, with a client and an oracle of its own. Each row is one run.

## What held

| Promise | Run | Result |
|---|---|---|
| Examples are exact before and after | Two sources (one with `--before`), two windows and a shorter retention under load. The controller was killed or paused during four of the five calls, which were then repeated. 2,595 payments, 1,949 labels, 30% of them by alias | The examples of 4 windows, 8,230 changes, sampled lookups, 47 manifests' counts and 40 keys' `fraud_count` equal the oracle's. No frontier moved back, an earlier cut is unchanged, and two versions are reproduced |
| A new window starts at the command | Event times up to 30 minutes before and after the clock | Exactly those after `start_time`. The export has the same count |
| A refusal names its cause | A retention below an aggregate's window or the longest one, three bad windows, two bad sources | 400 or 409, each with its cause |
| Backups | One from before the changes and one from after | Each restores its own configuration and the same examples, and the earlier one takes the commands again |
| Data of 0.1.0 to 0.3.1 | `CompatibilityTest` now runs the four commands on each | A new source revises a stored example. A shorter and then a longer retention restores nothing |
| Clients of an added source | Its token with TLS, a Java client that had connected before, `labels import`, and three sources of `KafkaConnectorTest` | All work. The token is refused for another source |
| 503 in place of 400 | An expired time, an unknown source and an unknown window | 400 with three zones and with two; 503 only with one, where promise 1 refuses writes anyway. A scorer that had missed the changes answered nothing but 200 |
| A shorter retention reaches the disks | 3650d to 4d, with a search of every file for random feature values. The simulator repeats it, also with training paused | No feature or merchant is left at the first search, 130 s later. Label events and aliases, which have no deadline, stay in the join's manifests. The search cannot see into compressed data; the simulator's finds its marker in block files |
| A rolling upgrade fails no score | The Java client with its defaults and TLS, through three restarts and a killed controller during `upgrade finalize` | 0 of 9,136 failed; the slowest took 322 ms |

## Findings

| Finding | Action |
|---|---|
| The check `rolling-upgrade` ignored every call to the restarted node, and those between two restarts. No client in it was one that the docs describe as failing nothing | It runs a stock gRPC client with the documented service config and no retry of its own: 0 of 5,089 calls failed through nine restarts. Each of the 1,007 other failures was a call to a scorer between its SIGTERM and a second after `/readyz`, and the check asserts that |
| Model versions expired in steps of 1/64 of the *initial* retention. Version 1 was still served 40 days after a change to 4d. By the code, a much longer retention would have stored 64 marks in one metadata value for each multiple of the initial one | Steps and file periods follow the current retention. Periods stay consecutive, since the learner's candidate keeps the files of `period - 1` |
| The aggregates' stores kept the file age of the retention at their opening | Each sync applies the current one |
| A **longer** retention stops the expiry time until it has caught up, and erasure follows that time. So records that had expired but were not yet erased stay in block files, attempts and trainer checkpoints, as long as live ones of their age. No read shows them | Not fixed; `RetentionChangeTest` has the expected failure. Measuring the erasure delays by the clock would remove most. But rows stay for a dedupe window behind the expiry time, to recognize their retries, and those need a row without its record |

The first guess was that a shorter retention misses the deadline. It does not, since every file with records is rewritten by the current erasure delay.

## Not covered

No later release exists, so no check shows that one keeps the earlier formats or answers 409. Cold storage was not run through a change on real processes.
