# K37: state grows without a bound (open)

- **Found by** a model that listed the documented limits. None of these was run until a disk filled.

| Symptom | Cause | Why it is open |
|---|---|---|
| Aliases never expire | Rule 11 says that an alias is permanent | The contract requires it |
| The metadata and the polls grow by an entry for each new stream while a log member is down | The offsets are the tombstones for that member's data | [Each way to drop them](../../decisions/commit-size.md) repeats or loses entries. Removing the node ends it |
| Cuts stop at 1,024 without the archive | It is the bound on ZooKeeper's size | Going on would lose cuts or fill ZooKeeper. Scoring continues |

The joiners' disks also grew without a trainer. [A joiner now trains](../../decisions/expiry.md#trainings-copies).
