# The network workload

## Problem

The target of 80,000 payments a second, each with 48 aggregates and 500 trees, had no workload. The reference driver's methods did not carry over: its history catches up with a fast clock, and its audit reads
examples, of which the wall clock emits none for an hour.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which replies lacked an aggregate? | The audit reads every live record afterwards. The driver keeps each reply's latency and a hash of its score, in 4 bytes. If the stored attempt has another score, a look-up finds the one that answered | `return_derived_features` adds 48 named values to each reply, which changes the load. The scorers' counters include hedges, and are lost in a kill |
| What does a past payment carry? | Its ids and amount; the newest million have every feature | 80 million full rows take about 100 GB in three copies (estimated from 90 B for 40 features) |
| When do live payments start? | After the aggregates have applied the history, so the schedule has a gap. The label feeds go on across it | One schedule from the start needs the loading time in advance. Only a run of several clients still does |
| Are the ids among the 152 features? | No, they are two more, and log-only | The model could not split on all 200 |
| How does the model get thresholds? | Each split is drawn from 4,096 sample rows that reach its node, and leaves at least a twentieth on each side. Strings get sets of up to 8 categories | Numerical splits alone would have hidden that categorical ones took the [slowest path](scoring-by-column.md#heaps) |
| How often does the learner train? | Every minute | With the default of 15, the first run had no round at all |
| When is a payment due? | At its offset within the millisecond | At first the 80 payments of a millisecond left together, which batches them for the server |

## The audit's bounds

A value must lie between that of the payments that must count and that of those that may. A payment must count if it is history, or if its reply had that key's values and arrived before the reader was due. A key with over 256 payments
may lack 100 ms of them, or 1 s if a node may have failed. The audit regenerates the run once for each kind of key, and keeps the sequences of the sampled keys alone. One backward pass over a key's payments gives all four windows.

The busiest merchant has 14 million payments at full size, so its samples are thinned to 8, and of the next 4,095 merchants one in each doubling is sampled. So a payment in a burst has its card and device checked, but its merchant only by chance.
Every payment whose card, device or merchant has 224 to 320 earlier rows is checked too, up to 500,000 for each kind of key: a key changes its form there, and the sample of 20,000 had too few of them to show [network-1](../bugs/0.4.1/network-1-lagging-copy-outvotes-newer.md) in more than one run of nine.
A client does not know when another's payments were acknowledged, so those only raise the upper bound. Client 0 sends all bursts, which keeps their bounds tight.

`NetworkAuditTest` feeds the audit values from a naive reading of the requests, and then changes one at a time. One of its first cases was wrong: it expected a count that was one too high to fail early in a burst, but that key becomes large,
and may then include later payments.

## Where the time goes

Three nodes and the driver shared four saturated cores of a busy VM, so no run held its rate's latency. Single runs at commit b81f89ad and shortly before, in µs a payment. Every audit passed, and no value was missing.

| Thread | 10,000/s, 1 million cards | 12,000/s, `--no-aggregates` |
|---|---|---|
| `aggregates`; their compaction | 74, a third of it in the kernel; 17 | |
| `client` | 67, of which the model 22 | 57 |
| `peer-scoring` | 49, over half in the kernel | 30 |
| `log-commit` | 23 | 17 |
| The join's threads | 30 | 18 |
| Compilers | 15 | 22 |
| `learner` | 8 | 10 |
| **All nodes** | **306** | **173** |
| The driver | 61 | 58 |

At these rates most of that is the fixed cost of each tick, and of the driver's wake-ups. Neither the learner nor the monitors of scores and features stood out with 200 inputs. The generator takes 2.5 µs for a payment's values, and 0.9 µs in the
reference workload, which is 0.2 and 0.4 cores at 80,000 and 400,000/s. So it was left as it is. Only a run at full size can show what limits the rate.

## The workload in release 0.4

| Part | What it is |
|---|---|
| Payment | 144 floats, 8 strings, and the ids of a card and its device. Cards are uniform, with 0.4 devices each; 2% of payments have a new card and device |
| Aggregates | 48: count, sum, maximum and distinct count over 1m, 1h, 1d and 30d, for the card, the device and the merchant. `--no-aggregates` omits them, to measure their cost |
| Model | 500 full trees of depth 8 over all 200 inputs, generated from the seed and imported. The learner trains a candidate every minute |
| History | `--past-payments` (4) of each card over 28 days, with labels and without aggregates. All but the newest million have only their ids and amount. With 0, a run on `--url` uses an earlier run's history |
| Bursts | For 5 s of every 10, one device gets 1,000 payments a second, or a quarter of a lower rate |
| Repeats | 2% of requests also go to another zone at once. 0.5% are sent again within 30 s, and those calls are not measured |

The streaming audit also reads the record of every live payment, and compares aggregates with rule 14: the card's and device's of every payment in a burst and of 20,000 others, and some of their merchants'.
That takes 5 bytes for each of the client's live payments, and under 1 for each payment of the run. Another client's live payments only raise the upper bound, and a cluster that had data has none.
