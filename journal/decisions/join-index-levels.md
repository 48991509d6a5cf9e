# Id index: three levels, sharded by hash

## Problem

Index runs were divided by time and limited to 2 GB, so a look-up read one file for each. With files scaled down to the count at 8.6 billion rows
(`HashIndexTest` without `moveIdleRuns`), that was 10 reads on day 30 and 65 from day 180 on.

Working through the entry format showed a second fault, which no scaled-down test can show. Hash and row id share 62 bits, and bits that a run drops never return. A block of
late rows could stay open for days, so even small runs spanned 2^28 row ids and kept 34 bits of hash. At 8.6 billion rows that is 0.5 false matches a search, each
of which would be a read of the bucket.

## Options

| Option | Result |
|---|---|
| Filters for all runs | Not built: 1.5 B a row is 930 GB of heap |
| One large run for each 60 days | Not built: expiry would waste up to a third of the index, and a merge of 24 GB would start over at each restart |
| Two levels | Not built: with four batches a day, about 42 rewrites of each entry by calculation, against 20 for three |
| **Three levels, each divided by hash into shards** | Chosen: a mean of 1.1 to 3.1 reads on each thirtieth of 270 days, and at most 9.3 B a live entry |

For the hash bits, a block is sealed after 64 later ones, which leaves a flush 42 bits. A large run then keeps them all by leaving out the bits that an entry's
position implies. That should give under 0.003 false matches a search. It fails if thousands of uses of one id displace an entry, so the writer checks each entry, and
the merge starts again with whole keys. Runs of earlier releases keep the bits that they had, and so does a level that takes them in.

A probe now reads 128 cells instead of 16, since the mean displacement is 10.

## Cost

`bin/benchmark store` with 12 million rows, alternately, on a busy machine, in CPU time per prediction: merging took 0.26, 0.22 and 0.24 µs before (2088a89), and 0.33, 0.36 and 0.35 after.
The totals, 2.6 to 3.3 and 2.9 to 3.7 µs, overlap.

## Left

A label also reads each run of `annotations` that covers its row. Those runs are still divided by time.
