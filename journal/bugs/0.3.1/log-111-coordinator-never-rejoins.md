# log-111: a coordinator whose disk was slow during an election never rejoined

- **Found by** an independent tester, which is a model.
- **Symptom.** After all faults had ended, one coordinator stayed out of the quorum, also after a restart. `under_replicated_count` stayed at 1.
- **Cause.** A leader accepts its next epoch before it tells a follower. This one won several elections, and was stopped each time for its slow disk. The others then agreed on a lower epoch, and ZooKeeper refuses such a leader.
- **Fix.** A server lowers its accepted epoch to its current one if its leader and a majority serve in an earlier epoch, since the later one cannot then have begun.
- **Failed attempt (meta-112).** It was first refilled as a damaged one is. Its slow disk then kept it empty, and without a vote, so the leader's failure left no quorum. A tester showed that.
- **Rejected.** A new election with a higher epoch, which would end the controller's term.
- **Test.** `ZooKeeperServiceTest.followsALeaderAfterAcceptingALaterEpoch`, which timed out before the fix.
