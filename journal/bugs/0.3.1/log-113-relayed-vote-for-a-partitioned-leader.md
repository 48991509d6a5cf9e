# log-113: with five coordinators, one that is cut off one way can win every election

- **Found by** an independent tester, which is a model.
- **Symptom.** The former leader has the highest zxid and reaches only one other coordinator, or can open no connection, and an election begins. There is no controller until it is repaired or stopped, and nothing names it.
- **Cause.** That other coordinator relays its vote, so the others elect it, but it sees no majority and does not lead. It reads their objections only after it has won, and by calls that it cannot make.
- **Fix.** The objectors send their objections, and a server that does not serve stops for those of a majority, whether or not it knows that it has won.
- **Test.** `ZooKeeperServiceTest.stopsForTheObjectionsOfAMajorityWhoseVotesItLacks`, with three coordinators. Five behind a real one-way partition were not run.
