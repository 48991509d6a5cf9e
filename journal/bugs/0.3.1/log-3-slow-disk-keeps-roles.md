# log-3: a node with a slow disk kept its roles

- **Found by** an independent tester, which is a model.
- **Symptom.** With fsyncs of 1.5 s on one node, models were up to 142 s apart. A hung disk cost only 6 s.
- **Cause.** Only a single call of 4 s counted as a stall.
- **Fix.** Each joiner and coordinator syncs one byte a second. Its disk counts as stalled if five in a row take over 500 ms, and 8 times the median of the other zones, which the controller tells it.
  That lasts 30 s beyond the last evidence. It ends within 10 s once a joiner or coordinator of another zone is down or slow, or there is no controller, since a slow node is then better than none.
- **Rejected, by reasoning.** A fixed threshold stops every ZooKeeper server when a shared device is slow. The roles' own syncs grow with their files, and end when the roles have moved.
- **Test.** `HungDiskTest.movesTheRolesOfANodeWhoseSyncsAreSlow`, `aSlowNodeWorksAgainWhenAnotherZoneFails`, `movesNoRoleIfEveryDiskIsSlow` and `deposesNoNodeOfAnOverloadedMachine`;
  the simulator's `SLOW_SYNCS`; `slow-disks` in `checks`, where models were at most 1.1 s apart after the takeover.
- **Cost.** One small fsync a second and a thread. If a second zone fails meanwhile, cuts wait up to 10 s longer. Syncs below 500 ms, and slow reads, move nothing.
- **A regression of the first fix** (detector-2, detector-4), found by an independent tester, which is a model. A slow ZooKeeper leader stopped its server, and when a second zone failed or filled,
  no quorum formed for the 80 s of the test; before the fix it had gone on leading. A slow disk therefore moves only the join partitions, and no longer stops ZooKeeper or ends a term.
  Cuts then no longer wait those 10 s. Only the tester's scripts show this case.
