# Block encoding: bit-packed tiles without a compressor

## Problem

The budget is 90 B of disk per prediction, index included, and about 3 µs of CPU for the whole join. Columns under zstd had been
probed at 76 B and 1.5 to 1.8 µs, without the two derived features. But a label must confirm one id, and a fraud example needs one
row, and with a compressor each would decode a block of 4,096.

## Options

| Option | Result |
|---|---|
| Columns under zstd | The probe above. Not built |
| Bit-packed columns, each contiguous | One row is about 55 reads, or the whole 320 KB block. Not built |
| **Bit-packed tiles of 64 rows, by column within the tile** | 78.1 B with two full-entropy derived floats. One row is one 4 KB tile plus the header and the dictionaries |

A column of width w takes exactly w words of a tile, so addressing needs no offsets. Checksums are per 1 KB page (0.4%), so a read
of one tile is verified without the rest of the block. Ids, times and cuts are a separate group, which is all that a label reads.

What is given up is entropy coding. Skewed counts and flags take their full width, and free text is stored as it is.

## Speed

Thread CPU time of `apply` per prediction, 6 million reference records. The versions ran side by side, three times, on a 32-core
machine with a load of 30 to 50, so the spread is large.

| Version | Best (µs) | Median | Worst |
|---|---|---|---|
| First | 1.29 | 1.72 | 2.00 |
| Find each column's range once, with branches | 1.08 | 1.49 | 1.66 |
| Also branch-free masks in the dictionary's hash | 1.00 | 1.59 | 1.71 |

`Math.min` and `Math.max` over longs were 18% of the first profile: they made
up to six passes over a float column, each a chain of dependent instructions. The masks were a wrong guess. The profile blamed that
method for 7%, but it was probably only the first to touch each row's cache line. That change was reverted.

## What is left

The encoder is about half of the join's user time, spread over gathering (9%), packing (7%), dictionaries (12%), scaling floats (6%)
and hexadecimal ids (7%). The floor is one pass over 270 B and a `write` of 78 B, about 0.3 µs. Transposing consecutive floats in one
pass and packing with the vector API are untried.

## A second round, with 200 features

With 200 features the cost per value dominates: encoding and the shuffle's expansion of batches into rows were nearly half of `join-store` and `log-read` together. A throwaway loop encoded
cold blocks of 4,096 rows, and split batches of 52 rows for three nodes with four partitions each. Medians in ns per row, on a shared EPYC VM with AVX2, one run each:

| Change | Encoding, 40 features | 200 | Split, 40 | 200 |
|---|---|---|---|---|
| Before | 523 | 1,719 | 396 | 1,201 |
| Scaling without a conversion to `long`; 8 narrow values packed at once; hexadecimal digits a word at a time. Beside other load, where the old code took 556 and 2,116 | 497 | 1,621 | | |
| **Scaled floats are checked by `Arrays.equals` on decoded doubles** | 459 | 1,309 | | |
| **A loop of its own for adjacent floats that every row has**; UUIDs formatted by the word; pooled output | | | 337 | 906 |
| **16 float columns gathered together**, beside the previous row's code, which then took 497 and 1,467 | 462 | 1,284 | | |

What failed:

- **Decoding a batch column by column** for all of a node's rows: 399 and 1,290 ns, no better than before. With 17 rows a loop's overhead equals its work.
- **Comparing raw bits in the scaling loop.** The compiler does not vectorize `doubleToRawLongBits`: 1.7 ns a value with or without `UseSuperWord`. Splitting off the reduction, my first guess, changed nothing.
- **A branch-free mask in the dictionary**, again: 470 ns against 471. Its 18 ns a value are probably mispredicted probes.

**Columns through the shuffle were not built.** With 12 partitions a batch has 4 rows for each, divided between two series, and fewer in a larger cluster. The first failure above shows that columns of
even 17 rows gain nothing. Only regrouping the columns of a whole chunk would, and the duplicate check, open blocks and prefetching all read rows. By the profile it could save about 6 ns a value: 0.2 µs with
40 features, and 1.2 µs with 200.
