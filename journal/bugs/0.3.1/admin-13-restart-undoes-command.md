# admin-13: a restart of every node undid a command until a coordinator returned

- **Found by** an independent tester, which is a model.
- **Symptom.** Every node was killed just after `tokens revoke` returned. The scorers restarted first, and stored labels of the revoked token. `sources resize` was undone likewise.
- **Cause.** A command waited until the nodes had its change in memory. They write it up to 200 ms later, and equally stale peers renewed each other's leases.
- **Fix.** A heartbeat says whether the node's state entries are on its disk, and every command that waits for delivery waits for that from the scorers.
- **Not covered.** The wait ends after 4 s, so that a full disk blocks no command. Such a scorer gets the change from any peer after a restart.
- **Test.** `StaleStateTest.aCommandOutlastsAPowerLossOfTheScorers`, which failed before.
- **Cost.** A command takes one write and up to two heartbeats longer.
