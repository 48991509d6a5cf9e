# Aggregates: rows in a B-tree, not tiles

The plan was a packed list for a small key, and tiles of summed rows for a large one. Working through the contract gave tiles four special cases:

- Adding to a tile is not idempotent, and a row arrives up to three times: from its scorer, from a peer and from the join.
- While the join is down, tiles of unconfirmed rows need a second set, which must be swapped atomically for the cuts' tiles.
- A request may be an hour late, and must not see later rows. So that hour needs tiles of a second each.
- A replaced record must be subtracted from the tile that got it.

A B-tree whose inner pages have their children's totals has none of them. It keeps every row, so counts, sums and maxima are exact at any size and time, and a small key is the same structure with one leaf.
Rows that wait for a cut are ordinary rows, so they leave memory like any other. The cost is disk for every row of a hot key, and a write of one page for each level.

Distinct counts do not add up. Merging about 100 sketches of 8 KB for each request would cost more than the rest of the call, so a large key keeps a running sketch for each window, and uses the contract's tolerances for it alone.
UltraLogLog with 2^13 registers has a standard error of 0.86%. With 2^12, the promised 5% would be four standard errors, which a busy cluster exceeds daily.

The pages are in RocksDB, behind an interface that the simulator fakes. The join's own tables are the alternative, and have not been measured against it. Nor are rows packed yet: each has 32 bytes and 8 for each input, before LZ4.

## Three wrong values

| Problem | Options | Choice |
|---|---|---|
| A large key counted an attempt with another `event_time` twice, or for itself | A map of the last 2 minutes of ids is 1.4 million entries for the largest merchant, and is lost at a restart | The store lists the rows of each id, for trees of more than one page. A scorer's row takes the time of its prediction's existing row, as the join's does. It costs such a key a look-up and a write for each payment |
| A rebuilt copy lacked the fraud of an expired prediction, which the others counted | The join could keep frauds for the longest window, but rule 13 requires the record to leave every disk | Every copy drops a prediction at its cut's expiry time |
| The annotations beyond a prediction's 64th were ignored | Reading the whole list in each cut is unbounded work | A binary search by cut finds the new attempts. Up to 1,024 labels are resolved exactly; beyond that, the count is missing before the last of them |
