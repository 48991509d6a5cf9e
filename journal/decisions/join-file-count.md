# Block files that grow with their partition

**In release 0.4.** The limit on a block file's size holds, but files [grow to it](join-write-once.md) and are not merged.

## Problem

No run can reach a real deployment's size, so the structures were followed through on paper: 40,000 authorizations a second for 180
days on the wall clock, which is 622 billion rows and 15.5 million seconds. With 48 partitions, each gets 833 rows a second and holds 1.15 TB.

| Structure | At that size | Verdict |
|---|---|---|
| Block files | A checkpoint every 9 s writes 0.6 MB. Two merges of 12 give 84 MB, and a third would pass the limit of 256 MB: **13,700 files a partition** | Too many |
| Index runs | 55 to 220 a partition | Kept. Each costs an old label one read; see [join-index-levels.md](join-index-levels.md) |
| A partition's table of cuts | 62 million cuts, 0.7 GB on disk and 3 MB of heap | Kept |
| Cut pages in the archive | 60,000 files, compared by digest and listed once at start-up | Kept |
| Model versions | 17,280, in pages of 64 | Kept |
| Block locations | 120 B of heap per block of 4,096 rows | Within 0.1 B a row |

Every checkpoint writes and replicates a manifest and a catalog of all files, a restart opens each, and the collector lists them every 3 s.
The manifest would have been five times the size of the checkpoint's new rows. A fast clock hides this: a billion rows in 15 minutes gave 60 files a partition.

## Options

| Option | Result |
|---|---|
| Incremental manifests and catalogs | Not built. It needs chains of files in two formats, and leaves the restart and the collector as they are |
| A fixed limit of 4 GB | Not built. Small partitions at high rates would rewrite their rows once more, and they have few files anyway |
| A limit of 1/64 of the partition's size | Rejected on paper. When the size passes 64 times the next tier, all old files qualify at once: 64 GB of merges, twice the disk, and a checkpoint that cannot commit until they are copied |
| **A limit of 1/64 of the files that are older than the merge** | Chosen. Old files keep their limit, since what precedes them only shrinks |

## Measurement

A store with files of 8 KB instead of 256 MB has the same number of files with 1/32,768 of the data. Thread CPU time on tmpfs, three
alternating runs on a loaded 32-core VM:

| | Before | After |
|---|---|---|
| Files | 11,022 | 1,306 |
| Manifest | 3,193 KB | 386 KB |
| Checkpoint | 15.2, 22.9, 14.6 ms | 4.2, 7.9, 5.2 ms |
| A cut with no entries | 83, 108, 94 µs | 23, 23, 17 µs |
| Opening each file once, as a restart does | 124, 121, 100 ms | 19, 22, 18 ms |

The cost is one more rewrite of each row in partitions over 64 GB, which at 40,000/s is 3 MB/s a copy. Smaller partitions are unchanged.
Merges of a gigabyte have been run only at this reduced scale.

Block files now [grow to these sizes](join-write-once.md) without a merge.
