# K36: an input that throws in the joiner or the trainer stops each successor

- **Found by** a model's reading of the journal. It names a kind of failure, and no request that causes it is known.
- **Test.** `RoleFailureTest.theJoinPassesAnEntryThatThrowsOnceItIsQuarantined` appends a label without a body directly to the log. That partition fails on all three joiners, and no later cut is joined.
- **The way out.** The failure names the entry by its cut and the hash of its bytes, and `join quarantine` commits that id. The runner removes it before the store sees it, so a prefetch cannot throw on it either, and other cuts pay nothing.
  Catching the exception in the store was rejected, since the entry may have changed half of the state. So was a position in the cut as its id, which a split changes. The command refuses a joined cut, since a replay would then differ from what was read.
- **The shuffle (0.4.1).** It passes a batch that it cannot decode on to the partition, which fails on it and names it. A row fails by itself, under its own id hash, since the ranges differ between replays and only the row's own range decodes it.
  So a batch with damaged columns takes one command for each row. `RoleFailureTest.theStatusNamesAnEntryThatThrowsInTheShuffle` failed before, and `EntrySplitterTest` checks generated batches. No format changes.
- **Open.** An erasure that throws, and an input that throws at the end of a cut or in the trainer, have no such command. `RoleFailureTest.theJoinPassesAnErasureThatThrows` is expected to fail.
- **Why it is not automatic.** A successor must replay the same cuts and rounds to give the same answers. Skipping the input would drop acknowledged records, so the join waits, and `status` shows the exception.
  Scoring goes on meanwhile, which `RoleFailureTest.leavesEveryScorerServingWhileTheRoleFailsOnEveryNode` tests.
- **Searched.** Three clusters of three processes each got 4 minutes of random valid requests, over 120 retention periods: reused ids and aliases, times at the edge of `retention`, extreme values and pauses of each feed.
  No role failed in 25,500 payments, 10,993 label batches and 368 versions.
- **Not tried.** Fuzzing the store's files, the log and the learner's state under a valid checksum.
