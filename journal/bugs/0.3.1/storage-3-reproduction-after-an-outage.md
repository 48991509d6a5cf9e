# storage-3: the first version after an outage of training could not be reproduced

- **Found by** an independent tester of the fix of X25, which is a model.
- **Symptom.** With `retention: 32d`, payments close to it, and the trainers paused for 40 h, the next version got 410 from `models reproduce` within 4 h of the promised 24.
- **Cause.** Its base checkpoint precedes the outage, and the join keeps only the changes of the last 3/64 of `retention`. After a longer outage, that checkpoint is erased too.
- **Fix.** A round that began at a cut older than 1/64 of `retention` and 5 s of wall time publishes nothing. It writes a base checkpoint, and the next round follows at once. At most two offers in a row are skipped, so that slow rounds on a fast clock still publish.
- **Failed attempts.** Deciding before the round, and then counting a backlog's intermediate rounds among the two, both failed the test: a new trainer replays the last round and splits the backlog. Keeping the records longer would break the erasure deadline.
- **Test.** `ReproductionExpiryTest.theFirstVersionAfterAnOutageOfTrainingIsReproducible`, which was expected to fail.
- **Cost.** The first model after such an outage, 2.8 days with the defaults, comes one round later.
