# access-4: a long `training.interval` kept erased records past the deadline

- **Found by** a model that tested 0.4.0, with an interval of a quarter of `retention`. Each coordinator had a base checkpoint with the erased card after the deadline.
- **Cause.** `RoundLedger.isOverdue` kept a base for one more interval, so that a version can be reproduced from it. But the trainer runs a round, and writes a base, at least every 1/32 of `retention`, whatever the interval.
- **Fix.** That part of the grace period is at most 1/32 of `retention`. It covers expired records too.
- **Test.** `ErasureTest.anErasedCardLeavesTheCheckpointsOfInfrequentTraining`.
- **Cost.** None: versions can be reproduced for 1/32 of `retention`, as documented.
