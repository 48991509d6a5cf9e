# check2-6: restarts on full disks stopped every flush

- **Found by** a model tester, on running clusters.
- **Symptom.** Another program left 150 MiB on each of three disks under load, and the nodes restarted one at a time. Watermarks then got 200, but none was applied and no flush returned until space was added.
- **Cause.** The last appends had reached only some replicas, and repair stopped at the limit of labels. A restarted replica counts in a barrier only once it has copied its peers' inventories, so the group lost its quorum.
- **Fix.** While a replica is catching up in a group that barriers need, its repair of that group has the limit of watermarks.
- **Not chosen.** That limit for all repair. A single full replica would then copy the predictions that its peers still accept, and use the join's reserve. Spares and forming groups would too.
- **Tests.** `FullLogDiskTest.restartedReplicasCatchUpBelowTheLimitOfLabels` and `anUpToDateReplicaCopiesNothingBelowTheLimitOfLabels`. The first needs gaps that neither the writer nor a truncation closes; its first two versions had none, and passed without the fix.
- **Cost.** A gap that did not fit still stopped the flushes, which is [check2-6b](check2-6b-gap-does-not-fit.md). The gaps stay, so `under_replicated_count` is above 0 until there is space for labels.
