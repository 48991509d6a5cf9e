# Cold storage: blocks in a bucket, read without blocking

**In release 0.4.** The design holds. An uploaded file now has only blocks that expire together, and the mixed objects of 0.3.0 are rewritten once: see [explicit-lineage.md](explicit-lineage.md) and
[the last section](#changes-since-release-030).

## Problem

622 billion predictions took 168 TB of NVMe on 36 joiners, for work that needs 4 cores. 78 of a prediction's 87 bytes are its block, which is read
again only by a late label, a look-up, or a window's frontier.

## Confirming a late label's row

| Option | Result |
|---|---|
| A wider fingerprint on disk decides alone | Not built. Fewer than 0.001 wrong joins among 10^9 unmatched labels need about 40 more bits, and applying a label also needs the row's event time and cut, about 2.5 B. The budget leaves 0.5 B |
| Read the block's key group, 76 KB | Built first (2088a89). 143,000 labels a second for one day's payments, where 400 labels share a block. Spread over 56 days, it was bound by the network at 4,000 reads and 300 MB a second, and the flush after 300,000 labels timed out |
| **Read the row's miniblock, about 2 KB, with the key header kept locally** | Chosen: 11,000 to 15,800 spread labels a second, with the one object server 91% busy. The header costs 0.04 B a row. A batch's third miniblock of a block reads the whole group, so one day's labels still reach 120,000 a second |

The first guess was that bandwidth would not matter, since 20,000 reads of 76 KB a second are 250 MB/s for each of six machines. The existing label probe would
have agreed: in compressed time a day has 700 blocks, where at full size it has 840,000. The probe now takes a span of days.

## Waiting

The store is synchronous and single-threaded. Futures through every reader would have doubled the code, and blocking would stop look-ups and merges. So a call that
lacks a block starts the read and throws, and its caller repeats it. That needed every block read of an entry to precede its first change; only the search for an
id's other uses had to move. One read for each stop would give 30 labels a second, so a stop runs the read-only half over the queued entries, across cuts.

A waiting operation holds its own references to its reads. With a shared cache alone, a scan could evict a block before its label was applied, again and again.

Local copies of the rows with a fraud label were not built. Reading every block at three frontiers is 29 reads a second at full size.

## Tail latency

At first a look-up's p99 was 214 ms, and the join paused for 1.2 s about every 45 s, which it never did without a bucket. The object server's kernel counted 12,872
retransmission timeouts, 1,426 of them for a SYN, which waits a second. Hedging a read after twice the usual latency, and keeping idle connections for 15 s instead of 5,
gave 124 and 135 ms, and no pause in three minutes. The two changes were measured together, on a second cluster that also read miniblocks.
Hedging does not help a saturated link: reads still timed out during the history load and the audit's exports, and were repeated.

## Deleting

| Option | Result |
|---|---|
| Each owner keeps a committed list of what it dropped | Not built. After a split both halves share objects, and abandoned uploads are on no list |
| **List the bucket, and compare with the committed checkpoints** | Chosen. A key holds its uploader's range and cut, and a checkpoint names its pending upload, so no clock or lease decides |

The argument needs each committed checkpoint to descend from the one before. It did not: a joiner that restarted while its proposal was being committed
could go on from the older checkpoint. That was harmless with local files only. Now a proposal names its parent, and the controller checks it.

## Other decisions

- The settings are in the metadata. A change raises every partition's epoch in the same commit, so a misspelled bucket can be corrected until something is in it.
- Objects of at most 8 MiB replace multipart uploads, which would need their own cleanup, and would be read back only as a whole.
- A stalled store used to lose its partitions, which in an outage would repeat forever. Ignoring the stall left the join waiting for one joiner's bad credentials. Hence the probes.
- A probe of an absent key was wrong: S3 answers 403 for it without `s3:ListBucket`. It now writes an object and reads that.
- The archive and checkpoint copies stay on their peer protocol. Their deletion bounds and repair have no equivalent in four calls.

## Not measured

A billion predictions, and local state larger than the page cache: the object server's disk held about 300 million. Amazon S3 itself.

## The steps in release 0.3.0

| Step | What happens |
|---|---|
| Upload | The owner divides a block file into objects of 2 to 8 MiB that start with a block. It verifies each as it reads it from the disk, writes it, and reads it back. No key is used twice |
| Commit | The next checkpoint names the objects, and a small `cold` file with their blocks' positions and key headers. The local copies are deleted once that checkpoint is committed |
| Late label | The index names a row, and one ranged read of about 2 KB confirms it: the ids of its 64-row miniblock. From a batch's third miniblock of a block on, or if the ids are free text, all the block's ids are read. The join stops at the first label that needs a read, starts the reads of up to 16,384 queued entries together, and resumes |
| Look-up | One ranged read of the block. An unknown id needs none |
| Training and exports | A cursor reads its blocks ahead. Training reads only the sampled blocks, and those with a row that has had a fraud label |
| Erasure | A file that has both expired and live rows is downloaded, [rewritten](../../docs/internals/join.md#storage) and uploaded again |
| Deletion | Every hour, or 1/180 of `retention` if that is less, an owner lists its objects. It deletes those that no committed checkpoint names or ever can, if it found the same a period earlier |

No thread waits for the bucket. A read that takes twice as long as usual is sent a second time, for at most one read in ten.
Each partition uses up to 1/128 of the heap for each of its cache, the reads of queued entries, an upload and a training cursor.
A joiner with an empty disk copies the index, the labels and the hot period from another zone, and nothing from the bucket.

## Changes since release 0.3.0

A partition's owner uploads an old block file as objects of 2 to 8 MiB, and reads them back. The local copies are deleted once a committed checkpoint names the objects. A late label or a look-up then
takes one ranged read, and an unknown id takes none. Objects that no checkpoint can name are deleted within a few hours. An uploaded file has only blocks that expire within a twentieth of `retention` of each other, so
it is deleted whole. Any other, as release 0.3.0 wrote them, is downloaded, split and uploaded again once, after the upgrade. The replaced object stays until the erasure of its first row is due. A joiner with an empty disk copies nothing from the bucket.

| Fault | Effect |
|---|---|
| Only some joiners fail | Each joiner reads the object `probe` every 5 s. After four failures in a row, its partitions move, if another joiner's probes succeed. It then gets them back after four successes in a row, as it does after a restart |
| A damaged or truncated reply | It fails its page checksums or its length, and is read again |
| A lost reply to a write | The same bytes are written to the same key again |
| An owner fails during an upload | Its successor uploads the file under other keys, and deletes the first ones later |
| Another copy of the cluster has written objects | Each key names the metadata's commit before its upload. A partition that finds an unknown commit deletes nothing, expired objects included, and the status names the prefix. Remove those objects once the other copy is given up. A key from before release 0.3.1 names no commit, and counts as unknown if its cut follows the upgrade |
| The bucket has lost an object | The listing finds it, and the status names its prefix. Whatever needs it waits until you put it back, and backups fail unless an earlier one has it. `declare-data-lost` gives up its predictions alone, for up to 256 objects of each joiner in one call. To give up a damaged object, delete it first |

- The change feed reads cold rows cut by cut, so catching up takes at least one round trip to the bucket for each cut that revised one.
- If a partition splits before its files are uploaded, both halves upload them.
