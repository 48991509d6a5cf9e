# K36: an input that throws in the joiner or the trainer stops each successor

- **Found by** a model's reading of the journal. It names a kind of failure, and no request that causes it is known.
- **Test.** `RoleFailureTest.theJoinPassesAnEntryThatThrows`, expected to fail, appends a label without a body directly to the log. That partition fails on all three joiners, and no later cut is joined.
- **Not changed.** A successor must replay the same cuts and rounds to give the same answers. Skipping the input would drop acknowledged records, so the join waits, and `status` shows the exception.
  Scoring goes on meanwhile, which `RoleFailureTest.leavesEveryScorerServingWhileTheRoleFailsOnEveryNode` tests.
- **Searched.** Three clusters of three processes each got 4 minutes of random valid requests, over 120 retention periods: reused ids and aliases, times at the edge of `retention`, extreme values and pauses of each feed.
  No role failed in 25,500 payments, 10,993 label batches and 368 versions.
- **Not tried.** Fuzzing the store's files, the log and the learner's state under a valid checksum.
