# history-4: a ZooKeeper leader that accepted no connections won every election

- **Found by** an independent tester, which is a model.
- **Symptom.** No quorum for as long as a firewall dropped the connections to the coordinator with the highest id.
- **Cause.** That server opens the election's connections itself, and the election compares only histories and ids.
- **Fix.** A server that could not follow its elected leader says so. A leader that does not serve, and to which a majority objects, stops until the others serve, for at most 10 s. A follower gives up connecting after 2 s.
- **Failed attempts.** Two earlier forms of the test passed without the fix: one occupied the quorum port, and one started both followers together.
- **Test.** `ZooKeeperServiceTest.electsAnotherLeaderIfTheWinnerAcceptsNoFollowers`. A third form passed without the fix too, after 34 s, since two real followers can elect each other between the leader's attempts. So one of them is now a stand-in that only objects, until the leader has stopped. In the tester's script `flush` works after 4 s.
- **Cost.** If the others need that server's vote, the quorum is up to 10 s later.
