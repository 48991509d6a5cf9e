# replica-10: a snapshot acknowledges with a replaced machine (open)

- **Found by** the model that fixed [replica-4](replica-4-empty-disk-forgets-seal.md), in the simulator.
- **Symptom.** n3, a scorer and coordinator, is cut off and replaced while it runs. n1 returns from an earlier snapshot, and reaches only the previous n3. The two acknowledge, and flushes on the other side pass those records until the partition ends.
- **Cause.** Neither has heard of the replacement, and `SealGuard` accepts the answer of another zone's coordinator.

## No fix exists

| Run | Events | Required |
|---|---|---|
| X | At time t, n3 falls silent, and is replaced. Once `under_replicated_count` is 0, n1's zone falls silent | A flush succeeds on n2 and the new n3, by promise 1 |
| Y | As X, but n1 has returned from a snapshot of time t, and reaches the previous n3 | The others see X, so the flush succeeds, and those two must refuse |
| Z | At time t, n2's zone is lost and n1 loses power. It boots when n1 does in Y | n1 and n3 must score, by the last sentence of promise 1 |

Both machines have the same disks, tmpfs, certificates and messages in Y and Z. It is the argument of [check2-1](check2-1-rebooted-scorer-with-one-peer-refuses.md), with a replacement for the seal. There the
answer is to refuse, since it takes the failure of every coordinator. Here Z is an ordinary reboot beside one lost zone, on three nodes, while Y needs a replaced machine that was left running.

| Option | Verdict |
|---|---|
| Do not accept a coordinator that is also the peer | Tried: Y is refused, and so are both cases of `LostSealScenarioTest.scoresAfterARebootWithoutAController` |
| Barriers need both other members until the replaced machine has acknowledged its retirement | A dead machine never does, so X fails for good |
| `nodes replace` requires a statement that the machine is stopped | It moves the runbook's sentence into an option |

## Its conditions

- The replaced machine runs, and has not heard of its replacement. Otherwise it exits.
- The snapshot has all that this machine remembers of n1's log. Otherwise n1 is exposed as soon as it has indexed its files, and stops acknowledging.
- Neither reaches a node that knows of the replacement.

With separate roles, it takes two such machines: a member that has missed its group's seal, and a replaced coordinator. Since check2-1 was narrowed, that coordinator may also be of the snapshot's own zone.

`LostSealScenarioTest.aSnapshotFormsNoQuorumWithAReplacedMachine` shows the acknowledgement, and is expected to fail.
