# Each block is written once

## Problem

A checkpoint ended the current block file, so that replicas could copy an immutable file. To bound the file count, those files were then merged up to three
times ([join-file-count.md](join-file-count.md)), and every merge was copied to two replicas again. A review estimated 940 B of disk writes a prediction, for a floor
of 270: 90 B on three replicas. A run of a minute hides this, since few merges happen in it.

## Options

| Option | Result |
|---|---|
| One merge with a fan-in of hundreds | Not built. Two writes instead of four, and hundreds of small files in every manifest |
| Replicas merge their own copies | Not built. It saves the traffic but no disk write, and a merge must then give the same bytes everywhere |
| One name for a growing file, with its length in the manifest | Not built. After a power loss a file can have its new size without its new bytes, so each start would verify every such file. And the collector, the scrubber and backups all rely on one name having one content |
| **A hard link for each checkpoint, whose name has the length and the checksum** | Chosen. The link is created after the sync, so a name still proves that its bytes are durable, and still has one content |

A replica links its longest version to the partial name, appends the missing bytes, and continues the CRC-32C from the checksum in the name. A store that is opened never
appends to an inherited file, so all versions of one base name are prefixes of one another.

The block directory could not stay at the end of the file. Writing all of it at each checkpoint would waste 5% at low rates, and a chain with one segment
for each checkpoint would take thousands of reads after a failover. A segment now absorbs the earlier ones that are less than twice as large, so there are log n.

The tail, a checkpoint's copy of the open blocks, was then the next largest write. A checkpoint now seals a block that is half full. Blocks of 4,096, 2,048, 1,365 and 1,024 rows
take 76.4, 77.7, 79.6 and 80.9 B a row, so a lower threshold would exceed the budget of 90 B with the index.

## What needed care

- **Bytes after the last version.** After a failover, the old owner's file continues with rows that the new owner writes to another file. No erasure would have removed
  them. The collector truncates such a file.
- **Damage.** All versions share their bytes. When one is damaged, the others are verified, none is extended, and a local writer loses the base name, so that its store reopens.
  The first version let the writer go on naming damaged bytes; I saw that while reading a failure of `repairsADiskOnWhichEveryFileIsDamaged`.
- **A refill that never ends.** A version is replaced every 9 s, and the copy of an unreferenced file was cancelled. A file of 2 GB would have started again at each checkpoint. The copy
  now continues, and a source serves an old version from a longer one. This came from reading; no run was large enough.
- **The scrubber** listed versions that were gone by their turn. It verifies the current one.
- **File size.** New files reach the limit that merges had only approached, so its maximum fell from 4 GB to 2 GB. An erasure rewrites whole files.

## Measurement

`bin/benchmark store DIRECTORY 12000000 3 reference` with `-DcheckpointRowCount`. The figures are the bytes that each replica receives and writes, per prediction. A checkpoint has 28,000 rows
with 12 partitions at 40,000/s, and 8,000 with 48. The run is too short for the third merge. One run each; they are counts, not times.

| | 28,000: before | After | 8,000: before | After |
|---|---|---|---|---|
| Blocks | 219.6 | 78.3 | 285.8 | 78.8 |
| Tail | 11.8 | 5.0 | 41.4 | 10.3 |
| Id index | 57.6 | 57.6 | 61.0 | 61.0 |
| Manifest | 4.4 | 4.3 | 17.6 | 17.4 |
| Labels and the rest | 7.6 | 7.3 | 7.7 | 7.2 |
| **One replica** | **301** | **153** | **414** | **175** |
| Three replicas | 903 | 458 | 1,241 | 524 |
| Stored at the end | 88.2 | 88.3 | 88.2 | 88.8 |

## What stands in the way now

**The target of 270 B is missed, and the cause is the id index**, which the estimate of 940 B had left out. Its 8.5 B are written 7 times in this run. Over 180 days they are written
about 27 times by calculation: 7 in the tiers within `dedupe_window`, and 20 in the [levels](join-index-levels.md). That is 230 B a replica, so a full life costs about 980 B on three replicas, where
it cost about 1,700.

Fewer rewrites mean more files for each late label to read. A fourth level would save about a third of the levels' writes for one more read. Rebuilding the index's buffer from the blocks
when a store opens, instead of flushing it at each checkpoint, would save about 13 B. Neither was built.
