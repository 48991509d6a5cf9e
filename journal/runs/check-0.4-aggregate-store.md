# Independent check of the aggregates' store and single reader

A model that wrote none of [the store](../decisions/aggregates-storage.md) or [the calls](../decisions/aggregates-calls.md) checked them against rule 14. It found no wrong value.
Three nodes and their clients shared 4 or 8 cores of a machine whose load was 55 to 125, so no time here is a benchmark. Each row is one run.

## Real processes

Eight HTTP clients each sent payments in sequence through random scorers: four on busy cards, and four on imported ones, whose rows are in mapped runs. 5% were hedged and 5% retried.
There were ten aggregates of all seven functions. The oracle computes each value's bounds from the payments that must count and those that may; it sampled the merchants' values.
With every 50th id hidden from it, it rejected 21,227 values in a 20th of the first run.

| Faults, in order | Replies | Values | With one right answer | Wrong | Replies with missing values |
|---|---|---|---|---|---|
| Mapped runs truncated; 300 bits flipped in each; frauds and their reversals; pauses of 0.05 to 3 s; 40 pauses in a row; a kill; 20,000 ids erased; a wiped node that returns with four shards beside copies of one; a kill of all, restarted with other core counts; a full `aggregates/` | 205,088 | 1,822,267 | 1,588,035 | 0 | 2,905, all at the restart of all |
| Four kills under 15,000 further payments a second, of new keys and then of 300 large ones; pauses; a kill | 95,838 | 789,319 | 757,882 | 0 | 146 in the first flood, with its two kills; 1 in the pauses, not explained |
| Two floods of about 200,000 payments a second, on heaps of 512 MiB | 407,458 | 133,653 | 98,175 | 0 | 391,231; see [below](#open) |

| Also | Result |
|---|---|
| A truncated mapped run | An `InternalError` restarts the role. The process and its scoring go on |
| Flipped bits | The copy is rebuilt, and the role goes on |
| A full disk | The role restarts at the flush, and answers again from its last one |
| Memory under the floods | The gauge's peak was 30.9 of 32 MiB, and 41.7 of 43.75 |
| Expiry, after 300,000 payments | Each node kept only a manifest of 137 bytes, and had no run open or mapped |
| `payments import` of 20,000 to 200,000 unordered rows, with equal times and large keys | All 19,800 sampled values equal a naive computation |
| `bench --workload network` with `--fault kill` and `pause` at 1,000 a second, and `kill` at 8,000 | Audits passed, and no value was missing |
| `chaos` for 100 s | The audit passed |

Not tried on real processes: more than three nodes, one-way partitions, clock steps, slot moves, state beyond the page cache, and a search of the files for an erased value.

## The quorum

Reading found no interleaving in which the reader lacks an acknowledged row of a small key and the witness omits it. The witness's table has no age limit: it compares positions, and a collision only adds reads.
A restart or a gap changes the incarnation or withdraws the coverage. A copy keeps the shard count of its files, and each answer states its own.

`AggregateQuorumTest` sends cards in sequence while it drops only the aggregates' batches, repairs and scans, with kills, wipes, pauses, suspends, clock steps and a slot move.
60 seeds passed before the fix below, and 60 others after it. So did the simulator's 100 seeds from 3,700,000 before it, and 45 from 3,701,000 after it.

| Planted bug | Seeds of three that fail |
|---|---|
| The witness overlooks the first batch after the reader's position | 1, which the test keeps |
| The witness does not record batches that it only stores | 0. A batch that the reader lacks was answered by both others |
| The scorer does not compare the coverages | 0. `AggregateCallTest` has cases for the cut; none is known for the position |
| A copy reports a position before it has fetched that position's batches | 0. The error lasts for one round trip |

## Fixed: the witness read again while a zone was down

A late reader made both other copies read the batch. With the standby down, every quorum includes the reader, so the witness's read could not help. It added load to the two remaining copies exactly when they were slow.
The witness now waits for the answer of a standby whose last call has failed. `theWitnessReadsForALateReaderOnlyIfTheStandbyCanAnswer` failed before. The gain under load was not measured.

## Open

- **A severe overload outlasts its cause.** 8.2 million payments in 45 s, 95% of them shed, left all three copies out of sync, and values were missing for about 200 s afterwards.
  10.2 million on 2,000 large keys were not applied after 275 s, when the run ended. The shard's thread was busy with the join's rows, most often with the look-up of a large key's positions, at the smallest memory budget.
  By reading, a copy that refuses batches for longer than its peers keep them has a gap, and only a cut after the whole backlog closes it.
- **Values were missing 2 to 6 s after a kill on nine machines** at 80,000 a second. This was not reproduced, so the fix above is not known to be its remedy.
  At 16,000 a second on 8 shared cores, none was missing while the node was down. But a third to a half were for 5 s after its restart had saturated the cores, although no call took over 100 ms.
  So those requests were shed by the scorer's window of 512 for each thread, which is also a suspect on nine machines. No metric tells shed reads from unanswered ones.
  The deadline of 10 ms after a failed call is a lesser suspect: the first late quorum ends it, so it costs about one call's time.

## Changed tests

| Test | Verdict |
|---|---|
| `SeriesIndexPropertyTest` | As strict: exact counts, sums and maxima, and the same tolerance for distinct counts. Its wider bound for replaced values is rule 14's |
| `OverloadTest` | Comparable: the same bounds on stored keys. The memory bound is larger, but covers the store too, and is checked at each step |
