# check7-3: expired copies served stale values while their replacements lacked space

- **Found by** a model that tested the fix of [record-7](record-7-purge-empties-every-copy.md), which caused it.
- **Symptom.** With 150 MiB free, `fraud_count` was still 0 a minute after its label was flushed, and the erasure never ended.
- **Cause.** An expired copy applies no cut, and served until a move replaced it. Nothing bounded that time.
- **Fix.** It is rebuilt in its own space once any scorer has deleted copies for lack of space, or once the join has advanced for 2 minutes in which its scorer has built no new copy. A plain timeout would empty the copies during a long build, or while the join is down.
- **check10-1.** The first fix looked only at its own scorer's disk. Another model tester showed that the peers of one full scorer then served stale values for the whole 2 minutes.
- **Tests.** `AggregateHistoryLossTest.expiredCopiesThatNoMoveReplacesAreRebuilt` and `expiredCopiesAreRebuiltAtOnceIfNewOnesLackSpace` failed before their fixes. Each tester's script passed once.
- **Cost.** In those cases the values are missing during the rebuild, as in 0.4.0.
