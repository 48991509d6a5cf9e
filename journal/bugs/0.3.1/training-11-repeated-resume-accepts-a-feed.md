# training-11 = known-1: one `models resume` was applied twice, and accepted a broken feed

- **Found by** two independent testers, which are models.
- **Symptom.** Training was paused and a feed was held. The reply to `models resume` was lost, the command tried the next scorer, and every payment then scored about 1.
- **Cause.** The call had two meanings: a first one ended the pause, and a second accepted the feeds.
- **Fix.** The controller commits the cut at which a pause ended. Until a later round has nothing to accept, `resume` accepts nothing, and only `--accept-feeds` does.
  A repeated `rollback` had the same mistake, and published a second version; it now returns the first.
- **Rejected.** A request id would not cover an operator or a program that sends the call again after a 503. Making every acceptance explicit would break the documented call without a pause.
- **Test.** `RepeatedCommandTest.aRepeatedResumeEndsOnlyThePause` and `aRepeatedRollbackPublishesOneVersion`. Both failed before the fix.
- **Cost.** Two resumes in a row no longer accept the feeds. The peer message `training.set-paused` became `training.pause` and `training.resume`.
