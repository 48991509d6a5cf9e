# Each kind of state against each event of its life

A model's review of release 0.4 listed pairs that it suspected or had not read. Another model tested them in the simulator.

| Pair | Result | Test |
|---|---|---|
| Erased or expired values, on a busy, idle, drained or returning node | In no data file, object or metadata value. The search allows 30 s of wall time beyond the deadline, for the bucket's passes | `ErasureTest.noMarkerOutlastsTheDeadlineOnAnyNode` |
| The training sample, and a declared loss | [Fixed](../bugs/0.4.1/access-1-lost-payments-stay-in-aggregates.md). Erasures of intact partitions were never dropped | `ErasureTest` |
| A declared loss, and a partition that is being written | [Fixed](../bugs/0.4.1/review-12-declaration-skips-a-partition.md) | `JoinClusterTest` |
| The aggregates, and a restore | [Fixed](../bugs/0.4.1/review-11-restore-builds-the-aggregates-twice.md) | `AggregateLifecycleTest` |
| The aggregates, and a longer retention | A window that reaches back beyond the earlier retention counts exactly the unexpired payments, as rule 14 says. So its values grow at first, as in a new cluster | `AggregateLifecycleTest` |
| The aggregates, and a corrected clock | [Fixed earlier](../bugs/0.4.1/core2-3-clock-correction-disables-aggregates.md) | `AggregateClockTest` |
| The alias watermark, and a restore | [Fixed earlier](../bugs/0.4.1/feeds-4-alias-watermark-passes-a-restore.md) | See there |
| Spill files, and a split or move | Holds | `AggregateLifecycleTest` |
| Tombstones, and cold storage | Holds | `ErasureTest` |
| The configuration, and cold storage | Holds. The new test found that the first fix of [config-2](../bugs/0.4.1/config-2-longer-retention-keeps-expired-records.md) could download and upload a file without end | `PartitionStorePropertyTest` |
| Pins, candidates and the protocol version, and replaced nodes; declarations, and expiry | Holds | `OperatorStateTest` |
| The sources' facts, and a declared loss | They stay, so no connector reads a lost label again | `OperatorStateTest` |
| Declarations and node generations, and data of 0.3.1 | Holds. The stored cluster took a calendar and a `nodes replace`, refused the old machine, and kept both through a restart | One run on real processes |
