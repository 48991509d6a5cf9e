# The join store's layout in release 0.3.0

**In release 0.4.** The encodings and the index hold. [The last section](#changes-since-release-030) has the files that were added, and the present periods of expiry.
In the code, an annotation is now a `RowDelta`, and the journal is the `CutChangelog`. The files keep their names.

[The manual](../../docs/internals/join.md#storage) explains the design. This entry records the files, encodings and constants that were chosen, for whoever changes them.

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

## Changes since release 0.3.0

Files consist of checksummed pages of 1 KB, and no byte of one is ever changed. A manifest lists those of a checkpoint. The newest block file grows across checkpoints, so a block is
written once. Each checkpoint pads it to 4 KiB and names its length by a hard link, `NAME_vSIZE_CHECKSUM.blocks`, and a replica copies only the new bytes. So the data directory needs a file system with hard links.

| Extension | Content |
|---|---|
| `held`, `aliases`, `conflicts` | Labels without a prediction, aliases, and an alias's conflicts beyond 64 |
| `uses` | The id hash and time of each prediction that has had a label, for three times `retention` |
| `late` | A copy of each label event that is dated after its prediction's `dedupe_window`, for a later use of the id |
| `labelids` | For a row beyond those 64, a tree over its label ids, so that an event reads one path |
| `tombstones`, `erased` | The hash of every erased id of the cluster, and this partition's erased rows |
| `journal`, `cuts`, `expiry` | What each cut changed, its time and frontiers, and its expiry time if that is postponed |

A block file ends at 128 MB, or up to 2 GB in a large partition, or after 1/36 of `retention`. Other files of similar size are merged in the background. A prediction is *live* until a cut's `expiry_time` passes it.

A file is deleted once all its rows had expired at the trainer's checkpoint, and 3/64 of `retention` has passed for reproductions. One that mixes times is rewritten without its expired rows after a fortieth of `retention`. So disk use
levels off somewhat above one `retention` of data, and it grows while training does not advance.

These limits were measured on releases 0.1.0 and 0.2.0, except that of label ids:

- CPU per prediction rose by about 0.8 µs from 10 to 320 million rows in one partition. Larger partitions have not been measured.
- Load history in roughly ascending time. In random order the results are the same, but every training round reads the key columns of all its blocks.
- One partition applies all events of one id, at about 110,000 a second, or 3,000 to 6,000 a second if one payment has 50,000 label ids. A prediction claims its held events within one cut: ten million delayed that cut by 87 s, and kept 4 GB of
  files meanwhile. Scoring does not wait.
- Free text is not compressed, and neither is a feature in a block where under a quarter of its values are present.
- After a split, both halves keep the inherited blocks until they expire.
