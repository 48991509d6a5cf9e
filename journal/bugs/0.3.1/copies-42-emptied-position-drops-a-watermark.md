# copies-42: a live cluster ignores a watermark after a lost identity directory

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

- **Found by:** an independent tester, which is a model.
- **How it showed:** A watermark was acknowledged while the coordinators were down. The next controller had an emptied `metadata-position`, and no cut had that watermark until a higher one was sent.
- **Cause:** The fix of log-41 takes every emptied position for a copy.
- **Fix:** A controller with an emptied position first asks every member, and repeats that until a scorer answers. If any has kept a position from an earlier epoch, this is no copy: no watermark is ignored, and no cut or version number is skipped. A node with a later epoch is from a run after the copy, and does not count.
- **Rejected:** Undoing the recovery once an intact node appears. The skipped numbers cannot be taken back, and a node of the copy looks intact after one restart.
- **Left:** If every node that answers has an emptied position, a scorer included, the cluster has the inputs of a copy, and is treated as one.
- **Lead from reading, not reproduced:** If the identity directories went back too, and the operator omits one of them in the runbook's first step, the copy has the inputs of a live cluster, and is not recovered. Before the fix, that happened if a fetch from that node preceded the election.
- **Test:** `EmptiedPositionTest.aFlushCoversAWatermarkAfterTheCoordinatorsLoseTheirIdentityDirectories`, which fails without the fix.
- **Cost:** Such a term starts only once a scorer runs, and up to 2 s later if a member is silent. No client reaches a cluster without a scorer.
