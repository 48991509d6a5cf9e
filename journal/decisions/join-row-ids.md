# Join state: stable row ids, and labels filed by row

**In release 0.4.** Row ids and the filing of labels hold. A prediction now [expires only after its last example](expiry.md), and block files are [not merged](join-write-once.md).

## Problem

A partition holds far more predictions than fit in memory, and most never get a label. The trainer reads a time slice of every
window each round, labels arrive by id up to 45 days late, and queries run as of an earlier cut while merges go on. The layout
decides what an unlabeled prediction costs, and how much machinery cursors and splits need.

## Options

Only the last was built. The others were rejected on paper, so they have no measurements.

| Option | Why not |
|---|---|
| Buffer rows, sort them by time at each flush, then number them | Gives narrow time ranges even for shuffled history. But row ids change at the flush, so labels and cursors must be remapped or pin the buffer, and each checkpoint makes small blocks that must be decoded to be merged |
| File labels by (event time, id hash), as first designed | 8 bytes of hash per event, a hash of every scanned row to join them, and identity by hash alone |
| Rewrite an id's whole history with each event | One read per label, but quadratic for a busy id, and still a second copy by time |
| **Fix the row id on arrival, and file labels by row id** | Chosen |

With a fixed id, a merge of block files is a copy, a cursor is a list of block ids that pins no file, and a block's labels are one
range of one table. A matched event takes about 14 B there and 11 B in the journal (0.42 and 0.32 B per prediction with labels on 3%).

The price is that blocks are in arrival order. Four series by age on arrival keep stragglers from widening live blocks. History
that is loaded in random time order still gives blocks as wide as the history, and each training round reads their key columns.

## Decisions that followed

- **A checkpoint does not seal open blocks.** It copies them to a tail file that the next one replaces. Blocks are full at any rate
  and are never re-encoded. The whole checkpoint costs about 0.1 µs per prediction at one per 256,000 rows.
- **An example is emitted only if its prediction is live when the frontier reaches it.** Otherwise the example count would depend on
  whether a file had been dropped yet. Keeping rows until every window has closed would let one silent source stop all expiry.
- **Expiry on disk follows the trainer's checkpoint cut**, not the clock. Keeping only the files that later cuts changed saves little,
  since arrival and every window's closing are changes.

## What went wrong

- File count. Tiered merging with a limit on a merge's time span left up to 11 small block files stranded in each span: 136 files in
  one checkpoint of the level-off test, of which 72 were block files. Runs whose span is full are now merged whatever their sizes.
- The change feed goes cut by cut, and scanned a whole block for each cut that emitted from it. At 10 rows per cut it took 22.6, 24.0
  and 24.5 µs per change. Remembering each tile's time range in the cursor gave 3.6, 3.7 and 4.1 µs.
- Look-ups slowed with the number of cuts, not of rows: five searches for an emission cut each started from an unrelated earlier
  result. Extrapolating by the mean rate of cuts took a look-up at 8,000 cuts from 130, 139 and 155 µs to 59, 67 and 68 µs.
- The property test against a naive join found two wrong answers. A look-up listed an event that had moved to another use of its id,
  after that use expired. And a query made inside a cut missed an unmatched event that the same cut had expired and held again; that
  one appeared only after some 570 random runs, and is now a scenario test.
