# operator-7: `cluster start` reported another cluster's nodes

- **Found by:** an independent tester, which is a model.
- **How it showed:** With another cluster on the same ports, it exited with 0.
- **Cause:** The readiness probe accepts any process's reply.
- **Fix:** No node is launched while its HTTP port has a listener.
- **Test:** `ClusterCommandTest.refusesToStartANodeWhosePortIsInUse`. The tester's script passes.
- **Cost:** None.
