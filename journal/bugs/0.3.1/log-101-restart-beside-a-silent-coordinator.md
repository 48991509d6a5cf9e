# log-101: a restart beside a silent coordinator left no controller

- **Found by** a model, while it looked for the cause of [one failure of `ClusterCommandTest`](leads-of-one-failed-flush.md).
- **Symptom.** One coordinator is paused, or its machine answers nothing, and a second restarts. No quorum formed until the first returned, in 6 of 6 runs of 60 s.
- **Cause.** The restarted server won the election, and passes `VoteGate` before it opens its quorum port. Beside a silent node, the gate's three broadcasts take 1.5 s. Its follower had served before, so it had no gate,
  and ZooKeeper gives up on a closed port after 400 ms. Every later election went the same way. The tests stopped the third node, whose calls then fail at once, or restarted both, whose gates take equally long.
- **Fix.** A server's status says whether its gate is pending, and a follower waits up to 3 s for that to end. The same six runs had a cut 10 to 12 s after the restart, on an overloaded machine.
- **Rejected.** A longer delay between ZooKeeper's connection attempts: every failover whose follower is a moment early would pay it.
- **Test.** `ZooKeeperServiceTest.formsAQuorumWithARestartedServerWhileTheThirdNodeIsSilent`, which timed out before the fix.
- **Cost.** One more field in the status message. A follower stays for up to 3 s longer with a leader that refuses itself.
