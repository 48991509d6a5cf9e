# Tests in two stages

`.ci/run` took 29 minutes, and timing-sensitive tests had failed on an overloaded machine. A timed run showed two causes.

- The evaluation module ran on one thread for over 14 minutes. `CalendarTrafficTest` alone took 627 s.
- Maven starts a module only after its dependencies' tests. `ZooKeeperServiceTest` (165 s) and `S3BlobStoreTest` (34 s) thus delayed every process test, which then ran beside the simulator's.

| Option | Result |
|---|---|
| One Maven run for each module, all at once | Maven 3.8 resolves a sibling only from the same run or the user's repository, and installing there lets a stale jar hide an error |
| More forks for each module | A fork takes whole classes, so the longest class remains |
| **JUnit's concurrent methods in the modules without wall time, and the process tests afterwards, alone** | Below |

The first run took 17 minutes, while other work kept 20 to 50 threads busy: 7:33 for `bin/test unit`, 7:15 for `bin/test system`, 0:51 for the release archive and 1:11 for the scenarios of `checks`, which now run at once.
`CalendarTrafficTest` (248 s) bounds the first stage. With more tests, that stage later took 8:21 on an otherwise idle machine, which misses the goal of 5 minutes.

The system tests now run on the packaged jars, as a release does. That broke one test, whose Java agent had relied on the test class path.

## Failures by chance

| Test | Cause | How it was shown | Fix |
|---|---|---|---|
| `RunningClusterTest.aPolicysDecisionReachesRepliesRecordsAndExports` | The Java client hedged, and the second record had another `count`, as rule 14 allows. The test expected one record | With a hedge delay of 1 ns, 5 of 200 payments had two records | It expects that decision in every record, and in exactly two examples |
| `LoadCommandsTest.chaosRunPassesItsAudit`, on 2 cores | `LocalCluster` took a killed process for gone once it had no executable. Linux frees the memory before it closes the sockets, so the restart found the port in use | A model of both checks, with 100 kills each: the port was open once with the old one, and never with the new | It waits until the last thread is a zombie |

Tests of aggregates also depended on their 200 ms deadline, and so asserted a speed. Their clusters now have a deadline of 10 s.

`TrainerLimitsTest.anExpiredRecordLeavesTheCheckpointsWithinAnEighthOfTheRetention` began to fail when an unrelated change shifted the simulator's trace: the version that had just taken effect could not be reproduced.
The product was wrong. A base checkpoint was kept for 3/64 of the retention, which assumes one every 1/64; with a longer training interval, a version was reproducible for less than the promised 1/32. That interval now counts.
