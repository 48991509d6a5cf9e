# join-1b: the first label of an expired prediction goes to the next use of its id (open)

## How it showed

The model that fixed join-1 found it with the test below: the later payment gets label 1.

## Cause and attempts

An expired prediction that never had a label, or whose labels all arrived before the upgrade, leaves no entry in `LabeledUses`. These designs were considered:

- An entry for every prediction was built, passes the test, and was undone. In one run each of `bin/benchmark store DIRECTORY 3000000 1 reference` on a busy machine, a prediction took 4.27 µs instead of 2.40, and 13.7 bytes more, which stay for three retentions. That is 47% more disk, and five times the local disk with cold storage, so an upgraded cluster would fill its disks. It also covers only uses up to two retentions apart.
- A compact entry, the id hash and a quarter of a retention in a second `HashIndex`, had its write path built and measured. In one run each, a prediction took 2.61 µs instead of 2.56, so CPU is no obstacle. But it took 8.46 bytes more, beside the 9.0 that stay local with cold storage. That breaks the promise of about 10 local bytes at once. After three retentions it is 34 bytes, or about 12 TB on each 10 TB machine of `docs/capacity.md`.
- Writing that entry only at the expiry, for one retention, would still double the local disk with cold storage, which leaves no room for a failed neighbor's share. Every erasure would also have to read its object from the bucket first.
- Keeping the id index longer takes as much disk. It is also not deterministic, since merges drop bits of its hashes and no row could confirm a match.
- Refusing labels that are dated long before their prediction contradicts rule 3.

No complete fix keeps the other promises. Take two histories that differ only in one unlabeled, erased payment. Rule 3 gives the same later label to the later use in one, and not in the other, so the label's time cannot decide, and the state must differ. No rule bounds the time between two uses, so
the state would have to grow with every id for good, while the disk use is promised to level off near one `retention`. A lossy filter would refuse labels that rule 3 requires: even one error in a million takes 2.5 bytes for each id, and about 1 is left.

## Test

`ExpiryBoundaryTest.theFirstLabelOfAnExpiredPredictionLabelsNoLaterUse`, expected to fail.
