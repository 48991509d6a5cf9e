# check3-1: a large key's retry gets another `distinct_count` (open)

- **Found by** a model that tested the fix of [velocity-3](velocity-3-retry-changes-distinct-count.md). A payment 2 s behind its key's newest got 6,019, 6,034 and 6,034 from three scorers. That happened to 55 and 60 of 60 payments, and to 58 on 0.4.0.
- **Cause.** Beyond 4,096 distinct values, `DistinctView.findRecordedCount` returns another request's count, which may lack 1% of the rows. Only the copy that answered that request has it.
- **Not fixed.** Without those counts, each late request of such a key would rebuild a view.
- **Test.** `DistinctCountTest.aLateRetryOfAKeyWithOver4096ValuesGetsTheSameCountFromEveryCopy` is expected to fail.
