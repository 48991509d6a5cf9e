# One module per mechanism

## Problem

A review of 0.2.0 found that scoring had no module, that `join` and `learning` each held two jobs, and that 11,000 lines of load and evaluation
tools were on every node's class path. Several mechanisms existed once per module: 18 retry delays or loops, about 220 durations with nothing
to check their order, twelve shares of the heap that nothing added up, and two protocols to copy a file. Production code also held 43 choices
between its own and the simulator's limits, and five branches with a planted bug.

## Modules

Java packages stayed wherever a whole package could move, because `StoredFormatsTest` pins class names and other changes were in progress. So
`learning.serving` is in `scoring`, and `server.runtime` in `platform/runtime`. `join.cluster` was split later: see [packages](packages.md).

The review had no `runtime` module. ZooKeeper could not leave `server` without it, since it needs the disk's watchdog and TLS. The HTTP
client of the operator's commands became a module of its own: in `client` it would have added Jackson to every caller, and it uses Java 21.

## Limits

| Option | Outcome |
|---|---|
| A record per module, passed through constructors | Not built. `testkit` sees only `core`, so each module's tests would repeat the small values |
| One `Limits` in `core`, from the `NodeContext` | Chosen. Each use changed by one line, and the simulator's values are the same |

It costs lines: the product grew by 169 in that commit, since each value now has a name and a description.

## Planted bugs

| Option | Outcome |
|---|---|
| Faults of the environment, such as a disk that lies about its fsync | Not built. It covers one of the five |
| Rewriting bytecode | Not built. Two of the bugs add statements, which would be unreadable |
| A source patch, compiled by the test and loaded with a copy of the project's classes | Chosen. The bugs are the same, and each is still caught |

A patch fails its test when its text no longer matches. Each bug now runs on classes that the JVM must compile again.

## Retries and timeouts

Calls to other nodes had delays of 50 ms doubling to 400, 100, 200 and 250 ms fixed, and 100 ms rising to 500. All now use 100 ms doubling
to 400. Five loops over a future became `RetryPolicy.callWhile`. State machines that rebuild their request for each attempt, such as
`CutFeed`, keep their own loop and take only the delay.

`Timeouts` holds the 18 durations that cross modules, with unchanged values. The other constants concern one class, and stayed there.

## Loops

The review would have `Node` create every loop and pass it down. More than half of the 35 loops belong to inner classes or to the HTTP server,
which `Node` does not construct. `Loop` is one table instead, and a test refuses a loop that is created by name. No threads were merged.

## Histories and files

The cuts have three tiers and commit their index with the deletion of the tail. The training histories have two tiers and no index. One class
for both would have needed both stored layouts as options, so only the archived part is shared, as `ArchivedPages`.

Scorers now copy model files with `FileTransfer`. A model file is named by its SHA-256 alone, so one more call asks for its size, and the pieces
are 448 KiB where they were 1 MiB. `ModelDirectory` stays: a `FileStore` would need each file's size and CRC in the stored schedule.

## Deleted

Commit ebd833d has the second load driver (`PlainLoad`, `HttpSender`, `GrpcSender`, `LoadSchedule`, `plain-load.sh`) and the learners that lost
(`NetworkLearner`, `EmbeddingNetwork`, `EveryWindowLearner`).

## Wrong guesses

- That sharing mechanisms would shrink the product. The retry loops were short, and the shared classes need the comments that the copies lacked.
- That the property tests were seeded. The build set `jqwik.seeds.default`, which jqwik 1.9.3 does not have, and three properties drew a new seed on
  every run. A failing new test printed its seed, which showed it.
