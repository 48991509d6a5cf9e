# Aggregates: from the scorer to the index

The aggregates were correct and untuned: three nodes on four cores overloaded at 6,700 payments a second, against a target of 80,000 on 32. This page is about everything but
[the index](aggregates-storage.md), whose budget is 18 of the 30 µs that aggregates may add to a payment. A model did the work and the tests.

Unless it says otherwise, a figure is one run of three nodes and a batching Java client on four cores of a busy 32-core VM, with the network workload's 48 aggregates, Zipf merchants and bursts.
Caches are cold there: the same code took about three times as long as in its component benchmark. CPU is in µs a payment, over all nodes.

## Where the time went

At 3,000 payments a second, with 152 features:

| Threads | No aggregates | Before | After the first step, on the old index |
|---|---|---|---|
| `aggregates`, and RocksDB's | | 427 | 320 |
| `peer-scoring` | 134 | 163 | 162 |
| `client` | 62 | 78 | 67 |
| `join-store` | 12 | 41 | 22 |
| All | 472 | 1,051 | 829 |

At the end, on the new index, at 30,000 a second with 3 features and a million cards. The cores were nearly saturated, and a profiler ran:

| Threads | No aggregates | With them | Of the difference, by the profile |
|---|---|---|---|
| `aggregates`, and compaction | | 39.8 | The index 36.1; messages, splitting and wake-ups 3.7 |
| `client` | 4.9 | 12.9 | Merging 4.3; encoding the keys 0.7; the rest logs and returns 48 values |
| `peer-scoring` | 12.7 | 13.6 | The log's batches were larger, which hides some |
| `join-store` | 1.6 | 5.6 | The scan 1.9; the rest stores 48 values |
| `peer`, `join-scan` | 1.2 | 3.0 | |
| All | 47 | 105 | 13 are this page's |

Offered 70,000 a second, the same cores scored about 50,000, all with values.

## The limit

| Work | Count at 80,000 a second | Least cost |
|---|---|---|
| Hashing and encoding three keys, and computing 48 values | Once a payment | 1 |
| The same rows from the join's columns | Once a payment | 0.5 |
| Moving 135 B of rows to two nodes twice, and between threads | | 0.5 |
| A round: 4 messages at 20 to 30 µs, and about 15 wake-ups at 10 to 25 µs | 1,000 a second, at a tick of 3 ms | 3 to 6 |

So 5 to 8 µs, and most of it is by the round, not by the payment. With 18 scorers, a round has 18 calls for 13 payments, and the limit is some tens of µs.

## Calls

| Option | Result |
|---|---|
| Every thread calls by itself | As before: up to four calls in progress for each thread and slot |
| One round a millisecond for all threads | It remains for light load. With ticks, two of three threads would wait for the second round |
| **One round a tick, sent by the last thread** | The barrier is the log's. Its gain needs more threads than four cores have, and was not measured |
| Records wait as they are, not encoded | `client` added 5 in place of 17, in the first table. Only 512 a thread, since a record of 2,000 features takes 20 KB |
| A thread for each 8 cores | A wake-up costs 25 µs here, and a shard shortens a batch by its share. The best count is a square root: 2 on 8 cores, 4 on 32 |

## Who reads

A read costs the index several times a write, and may need the disk.

| Option | Reads a key | Result |
|---|---|---|
| All three copies answer | 3 | As before |
| Each copy returns values and a digest of its rows | 3 | Not built. Packed rows are about as small as 16 values, and three evaluations cost more than one merge |
| Two answer, and the third gets the batches every 20 ms | 2 | Built, and withdrawn. The wrong guess was that 20 ms is safely within a large key's 100 ms. A stall of the scorer prolongs it, after the requests were acknowledged |
| Two answer, and the third stores at once | 2 | One more call a round. Its shards get the rows with their next read, which saves their wake-ups |
| **One answers, and a witness confirms** | About 1 | Below |

A copy fetches its peers' batches every 100 ms, so the witness knows up to which position the reader has all of its own. A table from key hashes to positions tells which keys it has written since.
It reads only those, and not the large ones, for which one copy suffices anyway. With three nodes the reader is local, so hardly any answer crosses the network.

The first draft let the witness trust the reader's last report. But the reader may have answered before it fetched a batch, and reported after. So each reply states its side, and the scorer compares them.
Cuts need the same: "two copies have applied it" no longer reaches a reader that is the third. The witness therefore demands the cut that it had 400 to 800 ms ago, or has reported to an import or an erasure.

At 20,000 a second and 300,000 cards, `aggregates` took 61, 61 and 68 with two readers, and 46, 50 and 43 with a witness, in alternating runs.

| Planted bug | Failing test of `AggregateCallTest` |
|---|---|
| The witness finds no recent key | `theWitnessSuppliesTheRowsThatTheReaderHasMissed` |
| It forgets a reported cut; or an old cut | One case each of `aReaderThatLacksAnAppliedCutDoesNotAnswerByItself` |

A hedge makes up to two more copies read everything. At twice the mean latency, cores short of CPU saw 0.20 further calls a batch. At the mean and four deviations, it was 0.04 in a run at a higher load.

The busiest merchant has 5% of the keys, and each of its copies reads a third of them. With six slots, its own has 1.25 times the mean, by that count. Views of hot keys on every scorer are still not built.

## Following the join

| Option | Result |
|---|---|
| Skip records that were logged with values | An attempt that got a 503 may have left another row, which only the join replaces. Imported rows have values too |
| Drop the join's rows whose fingerprint a copy remembers | It would save half of the writes. But a write reads nothing, so the copy cannot know that its row won against an earlier one. Not built |
| **Compute a cut once for all copies, from only the columns in use** | `join-store` added 10 in place of 28, in the first table. It no longer grows with the scorers. A copy that lagged by over four cuts read a range by itself, which [did not scale](aggregates-feed.md) |

Pages stay encoded from the join to the index, and are stored in slices of 0.1 ms. Shards flush separately, so after a restart those that are behind first catch up with the others.

`aggregates add` over 1.6 million predictions took 12.8 s beside 5,000 payments a second, with no value missing. That is about 2 µs for each row and copy, with the new index; it [was 22](aggregates-moves.md#on-real-processes).

## Overload

All copies' threads were pinned to one core, where they held about 30,000 payments a second, and got 42,000 to 45,000 for over 20 s.

| Rule | Result |
|---|---|
| The scorer's `LoadShedder` | It admits a quarter of the time, so in a unit test the backlog grew without bound at ten times the capacity |
| Shed by the backlog's age, but never a caller that waits on overload | The Java client always waits. A third of its requests failed, after 3 s |
| The same, for those too | No change: that client limits its calls in progress, so the backlog stayed young, and the queue was its own |
| **Shed once the backlog has not emptied for 200 ms, or 1 s for those** | No request failed. 60 to 78% lacked values, and none from 3 s after the overload |

That is more than the excess of a third, because a shed payment is still stored three times, from the join. The copies lagged by up to 47 cuts, and stayed in sync.
A scorer that is itself short of CPU sheds too: 11% lacked values in the first 10 s of 30,000 a second on a cold cluster.

### Congestion collapse

At full size, copies that were a little too slow made [99% of the values missing](aggregates-storage.md#at-full-size). Two rules multiplied the load just then. The windows of all threads let a call wait for over 100 ms,
after which each is hedged. And after one timeout, every batch went to three readers with a deadline of 10 ms, so the window no longer limited anything.

The network workload ran at 8,000/s on five busy cores, while all `aggregates` threads shared a sixth with 14 busy processes for 20 s. That leaves them about 45% of what they need. One run each:

| Rule | Replies with values |
|---|---|
| As before | 1% |
| In an outage, one probe at a time | 5%, with seven hedges for each answered call |
| **That, and a window that is halved after a call of 100 ms** | 28% |

The rest of the 45% stores the shed payments from the join. With 7 busy processes, 11% lacked values. No value was missing a second after the overload, under any of the three rules.

- The first version failed the batches behind a probe at once. A simulated test then lacked values 5 s after healing, since an idle slot stays in its outage. They now wait for the probe.
- The deadline in an outage is the hedge delay, and at least 10 ms. A fixed 10 ms was the mean latency of a call on nine machines.
- A lower threshold for the window was not tried. It would shed requests wherever a slow machine, and no queue, makes calls take that long.

## Faults

`bench --workload network --rate 4000 --fault kill`, and `pause`, once each: the audit passed, and no value was missing. Four cores were late before the fault too, so they say nothing about 25 ms.

## What stands in the way

- **The index.** It took 36 of the 58 µs that aggregates added, against 13 for all of this page.
- **Each live row is stored twice,** from the scorer and from the join.
- **The standby's call** is half of the messages. It could share a packet with the log's append, and needs no reply; the peer network has neither.
- **Stalls that all copies share.** They get the same rows, so they flush and merge at the same time, and then no hedge helps.

## The rules in release 0.4

| Copy | By default | Stores the rows, and answers |
|---|---|---|
| Reader | In the scorer's zone | Every key: with its rows if it has up to 256 in the longest window, and otherwise, or for frauds, with the values |
| Witness | In the next zone | Only the small keys of those of its batches that the reader may not have fetched yet. It names the batches and cuts that it assumes the reader to have |
| Standby | In the third | Nothing |

The scorer checks that assumption against the reader's reply, merges the rows by id, and computes the values. If the check fails, or a copy fails or is late by a few milliseconds, the others read every key,
and any two such answers suffice. The late copy is then the standby for at least a second. A value is missing if two copies have not answered within 200 ms. After that, one batch at a time probes the slot, and each waits for at most the hedge delay or 10 ms.

A scorer sends one call for each slot and tick, for all of its threads. A copy divides its keys among *shards*, each with an index, a store and a thread: 2 for each 5 cores, and at most 8.

Each thread of a scorer has at most 512 requests in progress, and down to 16 while calls are slow; the limit [doubles every 500 ms](../bugs/0.4.1/volume-5-window-stays-at-its-minimum.md) once they are not.
Every request leaves [200 ms after its arrival](../bugs/0.4.1/volume-3-slow-copies-fail-scores.md), with the values that it has. If more have waited for 200 ms without a break, or for 1 s if their caller set `wait_on_overload`, the excess gets no values and reaches the copies through the join.
A copy refuses batches while one has waited for 200 ms, so an overloaded copy delays no append of the log.
