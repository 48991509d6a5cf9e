# Scoring forests

The first three sections describe the bit masks of 0.3. They now serve only large batches of small trees, and [heaps](#heaps) the rest. Since 0.4.1, [all rows descend a heap at once](scoring-by-lane.md), without the prefetch.

## Problem

The learner of 0.3.0 blends in up to 200 trees of depth 6 when its holdout prefers them, which it does in about half of the reference runs. In those runs
the `client` threads took 34 to 38 µs per gateway call on an 8-core VM, against 26 to 28 in the others. That looked like noise of the host, until the
`learner` thread was seen to rise in the same runs. One row through such a model took 4.7 µs with warm caches.

## Options

The figures are thread CPU time in ns per row, on a busy machine, for 4,096 reference payments and two models from `bench`.

| | Rows per call | 64 trees, 133 splits | 218 trees, 5,901 splits |
|---|---|---|---|
| All trees descend one level per pass (0.2.0) | any | 760 to 860 | 4,600 to 4,700 |
| One path per tree | 1 | 790 | 8,500 |
| **Bit masks over the rows** | 8 | 780 | 4,750 |
| | 26 | 570 | 2,850 |
| | 64 | 580 | 2,240 |

A mask holds 64 rows, so a split costs about 4 ns whatever their number. The leaf of each row comes from a Gray code, which needs one XOR per split and works
for any shape of tree; `ServingForest` describes it. Below 4 rows, and for a tree with more than 256 paths, each row follows its own path. That is slower than the
level-wise walk was, but it is the reference implementation, and it matters only where wake-ups cost ten times as much.

The records of all connections of one poll are scored together, so gateway calls are batched too. Fewer `client` threads give larger batches: a 32-core machine now has three,
where it had seven.

In whole runs on an 8-core VM no gain was resolved. With streams from 200 gateways the `client` threads took 28.4, 28.1 and 33.7 µs before and 31.1 and 30.7 after, and with batches
at 100,000/s 4.7 and 4.6 before and 4.6 and 3.9 after. The same seed does not give the same model, and a poll there has only about 13 rows, which is near the break-even point.

## Failed attempts

- **One word per node,** with keys replaced by their bins: 5,800 to 9,100 ns against 6,000 to 8,500 on a synthetic forest of 280 trees, and slower on a small one. The walk is bound by its instruction
  count, and not by the size of the nodes.
- **Six trees at a time in registers:** no gain.
- **The splits of all trees sorted by depth,** so that no load follows its store closely: no gain. Store forwarding was the wrong suspect.
- The Vector API was not tried. It needs an incubator module, and one instruction covers no more rows than a mask does.

## Heaps

The network workload serves 500 full trees of depth 8 over 200 inputs, of which 4% split on a set of up to 8 categories. The masks took 42 to 65 µs a row for it, or 4 cores at 80,000/s. They cost
every split of a tree, 255 here, where a row passes 8. And the importer turns a set into a binary search, so nearly every tree had over 256 paths and took the plain walk.

All figures are thread CPU time in µs a row, from `bin/benchmark forest`, on an EPYC VM whose other cores were busy. The same run varies by up to 1.6 times, probably with the load of the
other hardware thread. So the figures are those of the quieter runs.

### The roofline

A row passes 4,000 splits. A step takes at least four instructions: load the split, extract its feature, compare with the row's value, and add with carry. That loop in C with inline assembly, eight trees at a time in
registers, with ready-made 32-bit keys and no sets, takes **4.0 µs** with the sum of the leaves (three passes). Reading and ranking 200 values adds at least 1 µs (estimated), so the floor is about 5 µs.

### Options

The kernel alone, in Java, on synthetic full trees, best of eight passes:

| Layout | 1 row | 16 rows | 64 rows |
|---|---|---|---|
| A node names its children; all trees of a block descend one level per pass | 10.2 | 9.2 | 8.6 |
| The same, two levels per pass | 12.6 | 10.6 | 9.1 |
| The same, eight trees in registers; four | 10.9; 14.1 | 8.2; 10.3 | 7.1; 8.6 |
| One heap for a block, so children are 2i and 2i + 1; eight trees in registers | 8.5 | 7.5 | 6.2 |
| **One heap, one level per pass** | **6.8** | **6.1** | **5.5** |

The guess was that registers would win. With the positions in memory, every step of a pass is independent, and the JIT spills registers anyway.

A heap needs one kind of split, and full trees. So `DecisionNode` folds each search over a set back into one split, `Operands` lets one shift and one subtraction evaluate thresholds and sets alike, and a path below level 8
goes on in a second heap. Trees of different depths share a heap by ending on its last level, so a stump costs one step. The leaves are still added in the trees' order, which keeps the bits.

| The whole model, with warm caches | 1 row | 4 | 16 | 64 |
|---|---|---|---|---|
| LightGBM 4's own predictor, one thread, 4,096 rows a call | | | | 96 |
| Masks | 65 | 64 | 46 | 44 |
| Heaps, with a binary search for each value's rank | 19.9 | 17.0 | 14.2 | 13.8 |
| The searches of a row in one heap too (`RankSearch`), and a fast path for float32 | 12.5 | 11.8 | 11.5 | 10.9 |
| Each string hashed once, and its code from a hash table (`KeyReader`) | No gain resolved | | 11.1 | 10.9 |

The scores differ from LightGBM's by at most 2.9e-7, relatively (`dev/benchmarks/lightgbm_rate.py`). Blocks of 4,096 leaves took 2 µs more for one row than blocks of 16,384, and blocks of 65,536 no less.

### Cold caches

In a node at 12,000/s, a profile showed about 29 µs a row, not 11. A batch had about 8 rows there, and the model's 1 MB had left the caches since the last one. The benchmark now also rotates 32 copies of the model.
Reading a block's cache lines in order before a batch descends it lets the hardware prefetch them. Two alternating runs:

| With cold caches | 16 rows | 32 | 64 |
|---|---|---|---|
| Masks (one run) | 100 | 73 | 55 |
| Heaps | 35, 33 | 29, 19 | 24, 24 |
| Heaps, read in order first | 17, 21 | 14, 15 | 13, 13 |

For 4 rows it gained nothing (36 against 32), and for one row it lost (91 against 75), so it starts at 8. Doing the same for the bounds of `RankSearch` gained nothing in three pairs of runs: 24 to 32 against 21 to 28 at 8 rows.

### The cost for the learned model

| 259 trees, 5,551 splits; two alternating runs | 1 row | 4 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| Masks (commit 4ee20148) | 7.8, 8.5 | 6.8, 6.8 | 3.1, 3.3 | 2.6, 2.8 | 2.3, 2.3 |
| Heaps | 3.8, 3.5 | 3.1, 3.8 | 3.0, 3.0 | 3.2, 2.9 | 4.6, 3.0 |
| Masks on the heaps' keys and ranks (one run) | 21.3 | 6.3 | 3.0 | 2.3 | 2.0 |

At first the heaps replaced the masks. That cost full batches 0.7 µs, and the highest rates have full batches. So `MaskedForest` keeps the masks, on the new keys, and a batch takes whichever is less work: the masks from 19 rows on for this model,
and never for the network workload's. `KeyReader` gained 0.3 µs here.

### Result

Three alternating runs of commit 4ee20148 and the final code, on one core each; the range of their medians.

| | 1 row | 4 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| 500 trees, warm: before | 67 to 75 | 74 to 78 | 51 to 58 | 45 to 77 | 43 to 59 |
| After | 12.7 to 13.4 | 12.0 to 12.4 | 11.6 to 12.7 | 11.2 to 15.3 | 11.0 to 12.7 |
| 500 trees, cold: before | 244 to 258 | 197 to 198 | 98 to 127 | 71 to 82 | 53 to 61 |
| After | 31 to 41 | 28 to 34 | 17 to 18 | 16 to 21 | 13 to 14 |
| Learned model, warm: before | 7.8 to 10.4 | 6.9 to 7.0 | 3.2 to 4.8 | 2.7 to 3.1 | 2.4 to 2.6 |
| After | 3.3 to 5.3 | 2.9 to 3.1 | 2.8 to 3.0 | 2.1 to 2.3 | 1.8 to 2.1 |

Loading the 500 trees takes 0.5 to 0.8 s of CPU in a new JVM, where it took 0.3 to 0.5.

### What stood in the way in 0.4.0

Of 10.5 µs with warm caches, a profile gives 5.3 to the descent, 1.0 to the sum, 1.7 to the ranks and 2.2 to reading the record. That is twice the floor. The descent has about ten instructions a step where C has four: Java has no add
with carry, checks a bound, and shifts for the sets. In small batches memory latency dominates instead: nodes at 10,000/s still spent 22 to 29 µs a row. The Vector API was not tried; a step would need two gathers.
