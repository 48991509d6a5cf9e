# operator2-4: a longer retention postponed the purge of an earlier erasure

- **Found by** a model that tested 0.4.1 before its release. The retention went from 10 to 1,000 days after `erase`, and the card stayed in the join's files and the trainer's checkpoints.
- **Cause.** Each step towards the deadline waits for a share of the retention, and read the present one.
- **Fix.** `PipelineConfig.computeErasureDelayMillis` applies a replaced, shorter retention to all that precedes its deadline. The join's purge and its batches, the trainer's rounds and checkpoints, the log's files, the aggregates' sweeps and the bucket's passes use it.
- **Rejected, by reasoning.** Ending the earlier delays at the change: some steps start only after another has ended, such as the deletion of the previous checkpoint. Ending them at the deadline: a purge that has waited for a trainer that was down would be postponed again.
- **The reverse.** `ColdCollector` kept its timer of up to an hour after a shorter retention. It now reads the period every 10 s.
- **Tests.** `ErasureTest.aLongerRetentionKeepsTheDeadlineOfAnEarlierErasure`, busy, idle and before the upgrade, and `anErasedCardLeavesTheBucketByTheDeadlineOfAShorterRetention`.
- **Cost.** The versions up to an eighth of the earlier retention after the change can be reproduced only for 1/32 of that one. No format changes.
