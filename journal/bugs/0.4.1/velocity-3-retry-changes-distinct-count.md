# velocity-3: a large key's retry got another distinct count

- **Found by** a model tester. For a merchant with 600 cards, a new card's payment got 600 and its retry 601.
- **Causes.** A sketch cannot leave out the request's own value, which only the retry finds in it. Two more would have shown on another copy: the incremental estimator depended on the order of insertion,
  and a view's window started wherever its first request had put it.
- **Fix.** Every attempt counts with its own value in the sketch, less one. `SketchEstimator` keeps the statistics of the maximum-likelihood estimate, which depends only on the set. A window starts at a multiple of a 30th of its length, shifted by the key's hash.
- **Rejected.** The library's estimate after each change reads all 8,192 registers, for most requests of keys with up to 30,000 values. An unshifted grid would rebuild every key's view at once.
- **Tests.** `DistinctCountTest.aRetryOfALargeKeyGetsTheSameCountFromEveryCopy` failed in all three cases before. The other test compares the estimator with the library's.
- **Cost.** A value that others have too makes a count above 256 lower by one, at most 0.4%. A hot key keeps its previous view for a moment, for requests out of order.
  With [the precise sums](velocity-2-ratio-to-rounding-error.md), a large merchant's answer takes about 4 times the CPU time of a small one's, in place of 3: 15 to 27 µs against 13 to 19 µs, in three alternated runs of `bin/benchmark index` with 1 million cards on a loaded machine.
  The whole payment took 36 to 74 µs against 34 to 65 µs, which that noise does not separate. The caches took about 5% more memory.
- **What remains.** A view may include rows up to 0.5 s after a request, as rule 14 allows. So copies may differ by payments that overtook it.
