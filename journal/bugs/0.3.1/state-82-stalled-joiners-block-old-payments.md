# state-82: joiners with stalled disks blocked old payments

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model. It was a regression: 5abe40b1 scores these payments after 8 s.
- **Symptom.** While fsync hung on every joiner, new payments beyond the retry horizon got 503 for all 40 s observed. Full disks had the same effect in the simulator.
- **Cause.** `JoinMonitor.hasBlockingFault` counted only joiners whose membership is down, so only the 2-minute limit applied.
- **Fix.** Once a flush has waited for 2 s, `JoinFaultDetector` asks up to two live joiners of each zone for a `NodeDiagnosis`. If each replies that its disk hangs, is full or fails writes,
  that is a blocking fault, and the join counts as down after 10 s more without a joined cut. A node that does not reply is no evidence, since it may only be slow.
- **Rejected.** Faulty joiners in two zones: the third takes over, and its replay may be slow. The joiners' wait reasons: only 10 are published, and "makes no progress" also describes a slow join.
- **Tests.** `RetryScenarioTest.oldPaymentsAreScoredWhileTheDisksOfAllJoinersAreStalled`, and the cases `joiner-disks-hang` and `joiner-disks-full` of `oldPaymentsAreScoredWhileTheJoinCannotRecover`, fail without the fix.
  `beforeItsRecordIsJoinedWhileTheJoinIsSlowBesideAFault` checks that a partial or brief fault changes no retry. On nine real nodes with hung fsyncs, the payments of the first 11 s got 503, and all later ones a score.
- **Cost.** Two endpoints between nodes, and a `statfs` each second on joiners and coordinators. In such an outage, an old retry whose record cannot be read gets another score, as rule 2 allows.
- **Measured cost (state-112).** An independent tester saw retries of joined records get another score from 11 s after every joiner's fsync hung, and from 16 s after no joiner could call a scorer. Before, they got their answer or 503.
