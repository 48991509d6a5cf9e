# Examples as columns

## Problem

With a consumer of every example, an authorization took 40.8 µs of CPU against a target of 24. It has five examples, and each cost
about 4 µs: a joiner decoded a row of its block into a record, encoded that into a page, and the scorer decoded the page, then the
record, and split it into columns again. Bulk JSON ran at 165,000 rows a second.

## Floor

An example is 84 B on disk and about 290 B in a gRPC batch. Unpacking 47 values takes about 0.15 µs, and reading and checksumming the block
0.05. Two thirds of the examples cross a socket to the scorer and all cross one to the client, at 3 GB/s on each side: 0.25 µs.
With four copies in memory the floor is about 0.6 µs.

## Options

| Option | |
|---|---|
| Send the packed tiles to the scorer, which decodes them | A third of the bytes between nodes, worth about 0.25 µs. But each piece needs its block's dictionaries, 25 KB for as few as 800 rows, and scorers would depend on the block format. Not built |
| The joiner builds the protobuf message | The join would depend on the public API, and JSON would need a second path. Not built |
| **The joiner decodes a tile by column into `ExampleColumns`, whose values have gRPC's wire format** | Chosen. The scorer concatenates references to them, and JSON reads the same columns row by row |

Rows that are not in a sealed block's columns take the old decoder and are split one by one: those of open blocks, later attempts,
sparse blocks, and selections of under three rows. They were 5% of the joiner's time. Only present values are sent, so a sparse
schema stays small. The request carries the scorer's feature types, which the joiner needs for that split.

The new pages have an endpoint of their own. The trainer's scans are unchanged, so they work between releases; example reads get
a 503 while a cluster mixes them.

## Changes, and what each gained

`bench --consumer --rate 100000 --pending 6000000` with async-profiler, on 16 reserved vCPUs of a VM whose other 16 were saturated. One run each;
µs per authorization, at five examples. The threads include their other work.

| After | `join-store` | API workers | `join-scan` | Whole pipeline |
|---|---|---|---|---|
| Rows | 15.4 | 7.7 | 1.7 | 60.8 |
| Columns from the blocks to gRPC | 12.5 | 2.5 | 1.1 | 50.5 |
| Keys decoded by tile, batches of 160 KiB, no streams per batch; also shared tile extents and G1 | 10.7 | 2.7 | 1.0 | 46.5 |

By the profile, the store's cursor went from 1.0 to 0.6 µs an example in the last step. A quarter of that reads and checksums pages.

On a dedicated VM at 300,000 authorizations a second, the pipeline with a consumer now takes 26.1, 24.2 and 24.7 µs, against 40.8 in one
earlier run. That includes the day's gains elsewhere. Estimated from the threads, about 8 µs of it is reading: 1.6 µs an example, nearly three times the floor. What
remains is spread over unpacking, the sockets, and several thread hand-offs for each page of 384 KiB. Larger pages were not tried.

## JSON

A whole window over one connection, on the same 16 vCPUs. The runs did not alternate.

| Rendering | Rows a second |
|---|---|
| Jackson's generator, from records | 124,000 and 159,000 |
| Bytes appended directly, with encoded names and a short path for floats of up to two decimals (with a profiler) | 278,000 |
| Two batches at once | 269,000 and 296,000 through a pipe; 300,000 to 370,000 without |
| **Four batches at once** | 406,000 |

Threads gain less than their number, since a chunk waits for its slowest batch and batches are uneven. A row still takes 3 µs, of which floats are a fifth.

## Wrong guesses

- **Computing the columns' widths with a stream** looked free, once per batch. It was 4% of the cursor, since such code stays cold.
- **Batches of 256 KiB** crossed the 250,000 bytes from which Jackson's CBOR parser assembles a byte string from chunks.
- **Decoding the payload was expected to dominate.** Once it was by column, reading each row's time and cut through two calls, for
  planning and again for scanning, took nearly a fifth.
