# One failure of `ClusterCommandTest`

In one run of CI, `flush` got no answer for 90 s. The test had wiped and restarted one of three nodes, and then killed and restarted a second. That run kept no logs.
Its cause is **not known**, and the test is unchanged. The duration fits three calls that each found no controller for 30 s.

| Attempt, by models | Result |
|---|---|
| The test's steps on real processes, 409 times, also with the kill timed to the refill of ZooKeeper | No failure |
| The same 42 times with slow fsyncs, pauses or late starts | No failure |
| The same in the simulator, on over 8,000 seeds | No failure |
| The same on three ZooKeeper servers in one process, about 2,500 times | No failure. Eight took 12 to 17 s. In the three that were read, objections kept the only possible leader out of one election |
| The second restart beside a node that does not answer | No controller, in every run. That is [log-101](log-101-restart-beside-a-silent-coordinator.md), which is fixed. It explains the failure only if the wiped node was slow to answer, which nothing shows |

Wrong guesses: a kill that makes the log suspect, a fuzzy snapshot that counts as damage, and a port that another test holds. None showed in these runs.

Two leads were not run: a majority whose fsyncs take over 1 s may never finish an election, and `findForkReason` twice reported a leader one commit behind, which then stayed as a wait reason.
