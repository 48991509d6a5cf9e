# history-3b: one broken link failed a scorer's exports

- **Found by** the model that fixed history-3.
- **Symptom.** With only the link between a scorer and a joiner broken, all of that scorer's exports failed, and its look-ups in that joiner's partitions.
- **Cause.** A read went only to the partition's owner, which keeps the partition while the controller reaches it.
- **Fix.** After a call that fails or takes 500 ms, `OwnerRouter` probes the owner. If that fails and a probe through another joiner succeeds, that joiner relays the reads until the link answers again. A joiner of the third zone is tried first.
- **Rejected.** Alternating between the routes after each failure. An owner also refuses a cut that it has not applied yet, and the retry would then wait for a relay that may be paused.
- **Test.** `JoinClusterTest.anExportSucceedsWithABrokenLinkToOneOwner`, which was expected to fail, and `aLookUpSucceedsWithABrokenLinkToItsOwner`.
- **Cost.** A relay endpoint for each kind of read. The first read after the link breaks waits for its timeout.
