# X25: a recent version got 410 from `models reproduce`

- **Found by** an independent tester, which is a model, with payments that arrive close to `retention`.
- **Cause.** The join erased what had expired at the trainer's newest checkpoint, but a reproduction reads from a base checkpoint that was up to 1/32 of `retention` older than its version.
- **Failed attempt.** The join kept what the newest base checkpoint older than 1/32 of `retention` needs. `ErasureTest` failed: that lag of up to 1/16, the join's own delay
  of 1/20 and the dedupe window exceed the erasure deadline.
- **Fix.** Base checkpoints are at most 1/64 of `retention` apart, and the join keeps the changes of the last 3/64 readable. With its own 1/20 that is 0.097 of `retention`, against a deadline of at least 0.1.
  The join counts that time itself, so a late checkpoint cannot postpone the erasure further.
- **Test.** `ReproductionExpiryTest`, which was expected to fail, and `ErasureTest`. The tester's script passes.
- **Cost.** By calculation, up to 5% more disk on the joiners, and two to four times as many base checkpoints on the coordinators.
- **Left.** A round that trained on predictions after their expiry can be reproduced for less long, since the erasure comes first; see erasure-2.
