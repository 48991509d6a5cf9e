# The join store's layout in release 0.3.0

[The manual](../../docs/join-storage.md) explains the design. This entry records the files, encodings and constants that were chosen, for whoever changes them.

## Files

Files share one directory. They are immutable, except that the newest block file [grows](join-write-once.md). All but the manifest consist of 1 KB pages, each with a CRC-32C that also covers the
page's index and the file's name. A damaged or missing file gives a `CorruptDataException` that names it.

| Extension | Content | Order |
|---|---|---|
| `blocks` | Each prediction's first record, in blocks of up to 4,096 rows | Arrival |
| `cold` | Where the blocks are in a block file that has moved to the [bucket](../../docs/cold-storage.md) | Block id |
| `tail` | A checkpoint's copy of the blocks that are less than half full | Arrival |
| `ids` | Id hash to row id | Hash |
| `annotations` | Matched label events, moves of events between uses of an id, references to further records | Row id |
| `attempts` | Each prediction's further records | Arrival |
| `movable` | Ids with an event that another use of the id could take | Hash |
| `held`, `heldindex` | Held and unmatched label events, and their index | Hash |
| `deadlines` | When held events become unmatched, for an exact count | Label time |
| `overflow`, `overflowindex`, `summaries` | The labels and attempts of a prediction that has more than 64, their index, and its state after each cut | Row, then arrival |
| `heldoverflow`, `heldoverflowindex` | An id's held events beyond 64, and their index | Hash, then arrival |
| `aliases` | Each [alias](../../docs/aliases.md) with its request ids, the first of which applies | Hash |
| `outbox` | The label events that each cut has resolved from aliases | Cut, then slot |
| `journal` | What each cut did to labels, held and claimed ones included, and the rows that it revised | Cut |
| `cuts` | Each cut's time and frontiers | Cut |
| `manifest` | The list of files, and write buffers too small for a file | |

Opening a checkpoint reads the manifest and the tail. A store may open the checkpoint of a wider hash range: the halves of a split
share the parent's files and skip each other's entries. The store never deletes a file; `getFilesInUse` says which it needs.

### Blocks

Rows whose id hash has 4 low zero bits have blocks of their own, so a training round decodes only those and the rows that have had a
fraud label. The event times of the last 64 blocks at the windows' frontiers stay in memory (1 MiB), so counting a cut's examples rarely reads a file.
Rows are also separated into four classes by their age on arrival. A block that is not full is sealed once 64 later ones exist. Columns are bit-packed in miniblocks of 64 rows, so one
row is read without decoding its block. Each block chooses each column's encoding, and all are lossless.

| Values | Encoding |
|---|---|
| Integers, times, cuts | Offset from the least value |
| Floats that are integers over a power of ten or two | That integer |
| Strings and floats with few distinct values | Dictionary |
| A prefix and a decimal number | That number |
| UUIDs and other fixed-length hexadecimal ids | 4 bits for each digit that varies |
| Anything else | As it is, without a common prefix |

### Index

An index run is an ordered hash table of 8-byte entries, so a probe is one read. Every match is confirmed on the full id. A
record probes only the runs within `dedupe_window` of its event time, and those get Bloom filters in memory: 12 bits per id, or 22 in
a run of under a million. After a restart, each probe rebuilds 16,384 entries of a filter, so the first few thousand records
read the window's runs sequentially. If they exceed four times the store's `memoryBytes`, the
remaining runs are probed on disk.

Runs that have left that window move into three **levels**. A level is divided by hash into shards of up to 256 MB, so a look-up or a late label
reads one file of each level, and the filtered run that has the id, if any. With files scaled so that there are as many as at 8.6 billion rows,
`HashIndexTest` counts a mean of 1.1 to 3.1 reads a search over 270 days.

A compaction merges a batch of runs and the newer levels into one level, a shard at a time, and survives restarts and splits. The levels' sizes rise
by the cube root of the number of batches. The oldest is also rewritten once a twelfth of it has expired, so the index takes 8.5 to 9.3 B per live prediction.
In a large run, an entry's position implies the high bits of its key. So a partition of 8.6 billion rows should have under 0.003 false matches a search.

### Many events for one id

A prediction's annotations, and an id's held events, are one value that is decoded whole. Beyond 64 entries they overflow into tables with a key per
entry, which are read a page at a time; an index with filters detects redeliveries. For each cut that touches an overflowed prediction, a summary keeps
the at most three events per source that decide its label, and its revision counts. So the heap does not limit the events, records or revisions of one id,
and reading its example is one seek. Three nodes with heaps of 256 MiB joined ten million matched and ten million held events of one id each.

## Merging and expiry

`runMaintenance` does about a millisecond of one merge. Neighboring files of similar size are merged, up to 128 MB for blocks, or
1/64 of the older blocks if that is more, and at most 2 GB. A new block file reaches that size by itself. Files in the bucket are not merged. If
merging falls behind, applying does it too, so a long catch-up stays within its memory and file count.

A prediction is live until the newest applied cut's [expiry time](expiry.md) passes it. Only live predictions take labels
and attempts, get examples and appear in reads. An unmatched event is listed for one further `retention`.

Files are dropped whole, once all their rows had expired (blocks: by `dedupe_window` more) at the trainer's checkpoint cut. A file that mixes
times, as imported history does, is rewritten without its expired records once the oldest has waited a twentieth of `retention`. So disk
use levels off somewhat above one `retention` of data, and it grows while the trainer does not advance. A training query about
earlier cuts gives its original result or `EXPIRED`.
