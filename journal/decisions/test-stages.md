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

## Three builds at once

With 0.4's tests the unit stage took 7:54 on 32 cores, which were mostly idle. Each module was linted, compiled and tested before its dependents began, so the simulator (2:56) started after about 4.5 minutes.
On that path, lint and compilation took about 130 s, `PartitionStorePropertyTest` 95 s on one thread, and the server's tests 125 s in one JVM.

| Option | Result |
|---|---|
| Lint and build everything, then test | Not built. The 130 s of lint would precede the longest module's 190 s |
| One Maven run for each module, after one build | Not built. Maven 3.8 still has to run the dependencies' `compile` phase, in directories that the other runs read |
| A Maven extension that starts dependents after `package` | Not tried. It cannot lower the priority of the long tests, and every build would load it |
| JUnit's console launcher on the built jars | Not built. It repeats Surefire's configuration, and loses `-Dtest` |
| **Three Maven builds in separate directories: `lint`, `short` and `long`** | Below. It costs two more compilations without lint, about 170 s of CPU time |

`long` has the simulator and the evaluation, with 16 threads each. They use no wall time, so they run under `nice`, and the tests with timeouts keep their cores. Their live heap was at most 515 MB on two threads, in 8 samples of each.

| Further change | Gain by itself on 32 cores, computed |
|---|---|
| `PartitionStorePropertyTest` is 145 JUnit tests, since jqwik runs its tries on one thread. The counts are the same, and the seeds are new | 95 s to about 16 s. It takes 95 s on two threads of a busy machine |
| The server's tests have three forks. They mostly wait for the product's timeouts, which stay as they are | 125 s to about 45 s |

The whole stage needs 4,560 s of CPU time, which is 143 s on 32 cores. From the times of single classes, `short` then bounds it with about 190 s, or 230 s if busy neighbours slow it by a fifth.
`long` needs about 190 s at worst: 25 s to compile, 80 s for its 2,700 s of CPU time, and 85 s if its longest calendar starts last. **These are estimates.** Measured on 32 cores, the stage took 4:43 beside other work at a load of about 60, and 7:22 and 9:32 at loads over 100.

On 2 cores of a machine with a load of 60 to 1,100, one run of the unit stage passed all 2,980 tests in 48:41: 7:35 for `lint`, 16:56 for `short`, and 24:00 for `long`.
`short` then had one test thread. Since that run, a machine of up to 6 cores gives each module all of them.

One run of the system stage on 2 cores, without lint, took 48:36, and 2 of its 254 tests failed. Neither depended on the cores: `RollbackTest` expected 401 where the rule had become 503, and the agent of `RoleIsolationTest` named a class that had moved.
Each passed alone on 2 cores after its fix.

## Failures by chance

| Test | Cause | How it was shown | Fix |
|---|---|---|---|
| `RunningClusterTest.aPolicysDecisionReachesRepliesRecordsAndExports` | The Java client hedged, and the second record had another `count`, as rule 14 allows. The test expected one record | With a hedge delay of 1 ns, 5 of 200 payments had two records | It expects that decision in every record, and in exactly two examples |
| `LoadCommandsTest.chaosRunPassesItsAudit`, on 2 cores | `LocalCluster` took a killed process for gone once it had no executable. Linux frees the memory before it closes the sockets, so the restart found the port in use | A model of both checks, with 100 kills each: the port was open once with the old one, and never with the new | It waits until the last thread is a zombie |

Tests of aggregates also depended on their 200 ms deadline, and so asserted a speed. Their clusters now have a deadline of 10 s.

`TrainerLimitsTest.anExpiredRecordLeavesTheCheckpointsWithinAnEighthOfTheRetention` began to fail when an unrelated change shifted the simulator's trace: the version that had just taken effect could not be reproduced.
The product was wrong. A base checkpoint was kept for 3/64 of the retention, which assumes one every 1/64; with a longer training interval, a version was reproducible for less than the promised 1/32. That interval now counts.
