# log-112: a coordinator that is cut off one way keeps a restarted majority from serving

This describes release 0.3.1. [Now](reboots-fail-closed.md) it happens only to servers that have rebooted or lost data, and its test passes.

- **Found by** an independent tester, which is a model.
- **Symptom.** The leader has logged a transaction that no follower got, and all three restart. The former leader can open no connection. There is no controller until it is repaired or stopped.
- **Cause.** It answers with the highest zxid, which `VoteGate` then requires, but nobody gets its vote.
- **Open, and no fix was tried.** The same zxids result from two older disks beside a current one, where serving would fork the history. The status names the zxid.
- **Test.** `ZooKeeperServiceTest.formsAQuorumBesideAServerThatAnswersButCannotVote` is expected to fail.
