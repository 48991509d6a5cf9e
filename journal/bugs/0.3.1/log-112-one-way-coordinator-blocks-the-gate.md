# log-112: a coordinator that is cut off one way keeps a restarted majority from serving

This describes release 0.3.1. [Now](../../decisions/reboots-fail-closed.md) it happens only to servers that have rebooted or lost data.

- **Found by** an independent tester, which is a model.
- **Symptom.** The leader has logged a transaction that no follower got, and all three restart. The former leader can open no connection. There is no controller until it is repaired or stopped.
- **Cause.** It answers with the highest zxid, which `VoteGate` then requires, but nobody gets its vote.
- **Fix.** The same zxids result from two older disks beside a current one, where serving would fork the history, so no rule can decide it. A rebooted server now treats a newer one that has not voted
  like an absent one: the status names `nodes confirm`, which ends the wait. A zxid that some node has acted on is still required.
- **Rejected.** Stopping the server of a coordinator without a majority. It leads to the same command, and needs a timer and hysteresis.
- **Tests.** `ZooKeeperServiceTest.formsAQuorumBesideAServerThatAnswersButCannotVote` and `.aRebootedMajorityNamesTheCommandBesideANewerServerThatCannotVote`.
