# log-6: a damaged log of a running ZooKeeper caused an endless reload

- **Found by** an independent tester, which is a model.
- **Symptom.** After an election the follower never rejoined, and logged 10 MiB/s.
- **Cause.** ZooKeeper reloads a database that it could not read again, without our verification and without a delay.
- **Fix.** A server whose database is unloaded at an election ends, and goes through the verification of a start.
- **Left.** Nothing scrubs these files, so the damage is found only at the next election.
- **Test.** `ZooKeeperServiceTest.refillsAServerWhoseLogWasDamagedWhileItRan`, which failed before the fix.
- **Cost.** None known.
