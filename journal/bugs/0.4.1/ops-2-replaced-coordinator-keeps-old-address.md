# ops-2: a replaced coordinator never joined ZooKeeper if its DNS record was set later

- **Found by** a tester, which is a model, on three processes with host names.
- **Symptom.** The new machine's record was created or changed after `nodes replace`. `under_replicated_count` stayed 1, and the loss of another coordinator then stopped the cuts.
- **Cause.** A server with a higher id closes an election connection and calls back. `GatedQuorumPeer` used the address that it had resolved when it started. ZooKeeper resolves again only before it sends a vote,
  and a serving peer sends none until it has received one.
- **Fix.** Each call-back resolves the host again, with ZooKeeper's own method. No other option was tried. The quorum port's address is resolved by the follower, and the peer network's on each connection.
- **Test.** `ZooKeeperServiceTest.admitsAServerWhoseHostDidNotResolveWhenTheOthersStarted`, which timed out without the fix.
- **Cost.** One look-up for each election connection. The JVM caches a changed record for up to 30 s.
