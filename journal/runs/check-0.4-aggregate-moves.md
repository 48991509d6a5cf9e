# Independent check of moving slots, added aggregates and history

A model that wrote none of the code checked these parts of rule 14. All processes shared four cores of a busy machine with the client. Each figure is from one run.

## Fixed: a move blocked exports and training

In the simulator's seed 3,000,079, the audit's export outlasted the retention. Cold storage was not the cause: the export waited 15 s for a cursor, and was refused with "has reached its limit of 16 open scans".

| Cause | Effect | Fix |
|---|---|---|
| A join partition counted every cursor against the limit of exports, and each new copy holds one for its whole build | With that limit at its minimum, a move of 6 slots refuses every export until it ends. One of 11 slots also stops training, and the cuts of the serving copies | Exports, builds and the other internal scans are counted separately |
| A scan closed its cursors only on nodes that had sent it a page | A request that timed out, or that one of its partitions refused, left cursors for 30 s, and each retry added more | A failed request's node gets the close too. So do those of a copy that a move drops |

A first version gave builds 16 cursors. That seed then recovered 35 s later, since it still had the second cause, and a wiped copy would have waited behind a smaller move than before. Builds now have the limit that they had.
The pools together can exceed the budget of cursors; the internal ones hold at most one cursor for each copy and trainer, besides those of dead nodes.

## Fixed: replay held its file in memory

It kept the rows, their ids, the replies and the audit's history in the heap. The first three are now sorted in a temporary RocksDB. For the audit, the options were:

| Option | Result |
|---|---|
| The streaming auditor | It derives the expected examples from a traffic generator, which a file does not have |
| The whole history on disk | Every check would have to become a merge of sorted runs |
| **The full audit of a sample of the ids, if all do not fit** | The checks are unchanged. A lost row outside the sample is not noticed, since the totals are skipped; the report says so |

With a heap of 96 MB, a shuffled file of 600,000 rows ran out of memory before. It now took 183 s with 8 aggregates, and audited one id in 54.

## What held

| Run | Oracle | Result |
|---|---|---|
| 12 nodes, of which 6 scorers. In turn: `nodes replace` of a live scorer, and of a killed one during an addition; a zone lost for over 75 s, with a retirement and an addition meanwhile; every joiner and coordinator lost for 70 s | Each card has one sequential sender, which repeats a fifth of its payments, so every count and sum has one right answer | 30,083 replies: none wrong, none missing |
| Simulator, 71 seeds of 14 random steps: added and drained scorers, an aggregate added and retired. Even seeds kill and wipe nodes of one zone, odd ones have any fault | `AggregateTraffic` | None wrong. None missing in even seeds, or after the repair in odd ones |
| Simulator, 10 scorers, a zone lost in each step of an addition for longer than a move waits | The same | None wrong or missing. It is `AggregateZoneLossTest` |
| `aggregates add` over 540,000 predictions, on three nodes at 1,500 payments a second | The replies | None of 150,000 lacked a value. The build took over 100 s |
| `payments import` of 20,000 shuffled rows with equal times and repeated rows, in two halves and again in another order; the replay above | pandas, for all seven functions, on 500 or 1,000 rows | All equal |
| 23 declarations over HTTP, and repeated additions and retirements | | Each error names its field, and a repetition changes nothing |

A row that is imported again with other values, as in a longer file, gets a second record, and its examples keep the first. That follows from rule 3, and the guide now says so.

The fraud of an expired prediction counts on no copy, although rule 14 says "of any age". The check agrees: rule 13 removes the keys by which it would be counted, and a running copy must equal a rebuilt one.

## Overload

Three nodes with the starter set got 14,000 payments a second for 30 s. No request failed, and 97% lacked values. At 2,000 a second, all then lacked them for the 55 s that this load lasted. Two copies were in sync within 63 s, and all had caught up within 85 s.

It is a backlog, not a state that sustains itself. The copies had lost their peers' batches, so they answered only after applying the overload's rows from the join, which their threads were doing throughout.
Admission cannot prevent it, since rule 14 forbids failing a request for its aggregates, and every logged row must reach the copies. Answering during the backlog would give counts that lack it.
What would help is a cheaper row, or more scorers. A copy that has closed its gap does answer while later cuts are still to be applied, without the payments that had no values; the status shows that as `lag_cuts`.

## Not checked

More than six scorers on real processes, partitions during `nodes replace`, large keys during those runs on real processes, and the memory of a flood of keys.
