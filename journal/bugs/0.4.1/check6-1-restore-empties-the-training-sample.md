# check6-1: a restore emptied the training sample by the backup's retention

- **Found by** a model that tested the fix of [check5-1](check5-1-restore-expires-held-labels.md) before its release. The restored cluster had every example, but its next model scored a segment with 40% fraud at 0.019.
- **Cause.** The samples of the learner and the gate subtracted the retention from the cut's time themselves, and so ignored the suspension. That fix had left them alone on the wrong guess that they only affect how much is sampled.
- **Fix.** They count ages from `PipelineConfig.limitDeletionTime` too.
- **Test.** `RestoredRetentionTest.theTrainersSamplesOutlastTheRetentionUntilTheFirstResume`.
- **Cost.** None. A backup from before `upgrade finalize` still has the bug, as part of check5-1b.
