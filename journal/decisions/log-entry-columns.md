# Log entries by column

## Problem

A log entry took 290 B, and each is written three times. At 300,000/s the nodes wrote 1,270 B per authorization, and late seconds were nearly all slow syncs. The plan was one
columnar batch from the socket to the block, which was estimated to save 3 to 3.5 µs.

## Options

| Option | Verdict |
|---|---|
| Shorter rows: binary UUIDs, a tag per float | About 190 B by estimate. Not built |
| The blocks' own encoder, on 64 rows | It takes 0.8 to 1.2 µs a row, four times the row encoder. Not built |
| **Byte-aligned columns for each scoring pass, which the shuffle expands to rows** | Chosen |
| Those columns copied straight into the open blocks | Not built. A pass has at most 64 rows, and 13 to 18 with gateways at 40,000/s. They go to 12 partitions with two series each, so a column would contribute under three values to a block. Gathering from rows is 7% of `join-store`, or 0.2 µs, which bounds the gain |

A column holds offsets from a base, in as many whole bytes as its range needs. Floats that are all integers are stored as such. A column of a sparse feature holds only the present rows. No dictionary
is kept: a batch is too small for one, and one per stream would make an entry unreadable by itself.

## Result

`bench` on an idle VM of 32 vCPUs, one run each, on two different VMs. The figures are µs per authorization, with 200 gateways at 200,000/s.

| Thread | Rows | Columns |
|---|---|---|
| `peer-scoring` | 2.03 | 1.78 |
| `log-commit` | 1.25 | 1.06 |
| `log-read` | 0.66 | 0.93 |
| `join-store`, unchanged | 2.92 | 2.64 |

**It saves no CPU that these runs resolve:** the unchanged thread fell by as much as replication did, and the expansion costs 0.3 to 0.4 µs. The gain is bytes. The disk took 900 B per authorization at 300,000/s
and 980 B at 200,000/s, against 1,250 to 1,290 B in the review of 0.2.0. The target is 750 B. The join's files are now nearly half of that.

The first reader reserved space for each value, and made `log-read` 0.55 to 0.7 µs slower on 8-core VMs. It now reserves once a row.

## Wrong guesses

- Copying bytes was taken for most of replication's cost. At these rates it is wake-ups and system calls.
- A test of overload hung, and showed that the memory limit had relied on entries being large. A request now also counts 128 B for its listener and stream.

## Rates that were not reached

`bench` must load its history faster than the rate. At 600,000/s the loading ran at 550,000 to 740,000/s on the disk, and at 1,000,000/s it ran at 910,000/s on the disk and 990,000/s on tmpfs, so none of
these runs reached its measurement. Their join lag stayed under a second. An earlier run with rows did reach 600,000/s: 11.3 µs, and every second late, 80% of it for syncs.

Frequent large batches had never engaged the log's tick, since they rarely overlap. Counting 64 rows as a call took `peer-scoring` and `log-commit` together from 3.7 to 2.5 µs at 300,000/s, with the columns, one run each.
But while a node was down, it also made batches of 160 rows wait for a tick that could merge nothing, and their median latency was 6.1 ms against 5.0. So a call is now 100 whole rows.
