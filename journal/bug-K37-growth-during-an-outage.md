# K37: state grows without a bound (open)

- **Found by** a model that listed the documented limits. None of these was run until a disk filled.

| Symptom | Cause | Why it is open |
|---|---|---|
| Joiners release no disk while no trainer advances | The join keeps what the trainer has not read | Skipping it makes the manifests wrong; see [K43](bug-K42-K43-erasure.md) |
| Aliases never expire | Rule 11 says that an alias is permanent | The contract requires it |
| The metadata and the polls grow by an entry for each new stream while a log member is down | The offsets are the tombstones for that member's data | [Each way to drop them](commit-size.md) repeats or loses entries. Removing the node ends it |
| Cuts stop at 1,024 without the archive | It is the bound on ZooKeeper's size | Going on would lose cuts or fill ZooKeeper. Scoring continues |

- **Test.** `ExpiryBoundaryTest.anExpiredRecordIsErasedWithoutATrainer`, expected to fail, shows the first. No new fix was tried.
