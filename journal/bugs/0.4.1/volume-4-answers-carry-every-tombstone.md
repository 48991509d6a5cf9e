# volume-4: every answer carried a key's tombstones

- **Found by** a model tester, on running clusters.
- **Symptom.** After an erasure of a key's 550,000 payments, or 400,000 attempts of one id, 200 payments of that key filled the heaps of all three copies.
- **Cause.** A tree with at most 256 live rows answered with all of its rows, since a tombstone keeps the other copy's older row from counting.
- **Fix.** From 256 tombstones on, an answer has only the live rows, and says so. The search skips subtrees without a live row. The other copy's rows from the join are dropped by their cut, as for a rebuilt copy.
  Only its rows from scorers are in doubt, and only if it has applied fewer cuts: such a row may be new, or removed. The values are then missing. A batch's answers are also limited to 8 MiB a shard, beyond which values are missing.

| Option | Why not |
|---|---|
| Answer as a large key | One id's attempts do not make a key large by rule 14, so it may not lack the last 100 ms. Distinct counts would keep the erased values |
| Omit the tombstones silently | A lagging copy would bring back an erased payment |
| Store no tombstone for an attempt | An erasure needs one for each attempt anyway |

- **Tests.** `AnswerSizeTest`, whose case was expected to fail before, and `TwoCopiesTest.aKeyWithManyTombstonesIsExactOrMissing`. When that failed on one seed, the wrong guess was the tolerance of large keys; it was the doubtful row, which the oracle had omitted.
- **Cost.** A new kind of answer, sent only after `upgrade finalize`. Until then the limit on a batch bounds the heap, and other keys of that batch may lack values.
