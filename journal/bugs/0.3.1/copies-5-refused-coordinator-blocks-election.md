# copies-5: a refused coordinator won every ZooKeeper election

- **Found by** a model's reading of [K2](K2-forked-history.md)'s fix, and reproduced by another model.
- **Symptom.** n2 had the other branch, at epoch 14 against 2, and a data directory that was behind its identity directory. After n3 was paused for 3 s, `flush` got 503 for the 100 s of the run.
- **Cause.** An election compares only zxids. The others elected n2 and refused to follow it, and n2 refused to lead, so it voted again. It could not read their objections, since they refuse its calls.
  A second case needs no refused connection: followers did not object to a winner that answers and lacks their commits.
- **Wrong guess.** A higher zxid alone does not block. Such a server waits for followers for seconds without voting, and the others elected one of themselves in 0.8 to 1.2 s.
- **Fix.** A coordinator stops its server while a majority of the coordinators shows another branch. A follower objects to every winner that it refuses for its history. In the same run, `flush` then took about a second.
- **Tests.** `ForkedHistoryTest.aRefusedCoordinatorWithTheHighestZxidDoesNotBlockAnElection` and `ZooKeeperServiceTest.electsAnotherLeaderIfTheWinnerLacksCommitsThatAMajorityHasActedOn`. Both failed without the fix.
- **Cost.** None: such a server could be in no quorum.
