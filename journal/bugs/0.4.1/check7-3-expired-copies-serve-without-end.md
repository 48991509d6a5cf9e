# check7-3: expired copies served stale values while their replacements lacked space

- **Found by** a model that tested the fix of [record-7](record-7-purge-empties-every-copy.md), which caused it.
- **Symptom.** With 150 MiB free, `fraud_count` was still 0 a minute after its label was flushed, and the erasure never ended.
- **Cause.** An expired copy applies no cut, and served until a move replaced it. Nothing bounded that time.
- **Fix.** It is rebuilt in its own space once the new copies are deleted for lack of space, or once the join has advanced for 2 minutes in which its scorer has built no new copy. A plain timeout would empty the copies during a long build, or while the join is down.
- **Tests.** `AggregateHistoryLossTest.expiredCopiesThatNoMoveReplacesAreRebuilt` failed before. It covers the timeout, and only the tester's script, which passed once, covers the lack of space.
- **Cost.** In those cases the values are missing during the rebuild, as in 0.4.0.
