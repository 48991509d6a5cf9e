# replica-4: an empty or older disk forgot a seal, so a flush passed an acknowledged label

- **Found by** a tester, which is a model, on six processes.
- **Symptom.** n6 was cut off until its group was retired. n4, which had sealed that group, restarted on an empty or older `data_dir` and reached only n6. The two acknowledged a fraud label. A later flush on
  the other side had a later watermark and not that label.
- **Cause.** Barriers skip a retired group since two members durably refuse appends. A suspect replica had lost that state, and acknowledged all the same.
  `CollectorTest` even required it, and checked only that the data reached a cut later.

## Fix

**A replica acknowledges in a group only if it cannot have forgotten that group's seal.** `SealGuard` lists the four proofs, and every append and acknowledgement passes it.

The hard case is a snapshot of the whole machine. It looks like a reboot, and a machine that reboots while another zone is away must score, with one peer and no controller. No rule on the replica alone
separates the two, so the controller changed too: two seals retire a group only once every coordinator has stored them. The rebooted replica then asks a coordinator of another zone, which has not gone back with it.

| Option | Verdict |
|---|---|
| A suspect replica acknowledges nothing | Misses the snapshot, which is unverified and not suspect. It also stops a wiped scorer beside one live peer |
| An unverified replica acknowledges nothing | Safe, but breaks promise 1's last sentence |
| Barriers cover a group until all three members have sealed it | With one member dead and replaced, the loss of another zone would stop watermarks at `under_replicated_count` 0. It does not help after a removal |
| Ask every scorer of the peer's zone, one of which has replaced it | The first design. It misses a spare that was added after the snapshot and the partition, which is the runbook's own procedure |
| Ask a coordinator, without the controller's part | Unsound if that coordinator is cut off with the peer, as on three nodes |
| Keep the groups' version on tmpfs | Built. A restart on a current disk waits for nothing, and one on an empty disk for any peer with that version |
| **Ask a coordinator, and retire only once all have the seal** | Built |

None was measured but those that were built. The seals must be stored before the round whose barrier ends the group, and not merely before its retirement. Otherwise a member could
report its seal, go back, and acknowledge again in between.

## Tests

`LostSealTest` applies each kind of loss, and has the cases that must still score. `LostSealScenarioTest` runs whole nodes. Simulator seeds from 7,000,000 add a `StalePartition`:
10 of the first 30 failed before the fix.

## Cost

- A scorer that has rebooted needs a controller, both other members, [a coordinator that has not gone back with it](check2-1-rebooted-scorer-with-one-peer-refuses.md), or `nodes confirm`. One peer alone is no longer enough. If its disk is empty too, only the first two help.
  Four simulator tests wrote through two rebooted scorers with every other node off. They now call `nodes confirm` first, and those of `ModelServingTest` also restart the processes without it. That state equals replica-5's with a snapshot, so no design serves both.
- While a coordinator is down, a group with an absent member is not retired, so `nodes remove` of that member waits.
- The value on tmpfs has two more components, which release 0.4.0 ignores and drops. No file or message has changed. An append tests one more flag.

A snapshot beside a replaced machine is left, as [replica-10](replica-10-snapshot-beside-a-replaced-machine.md).
