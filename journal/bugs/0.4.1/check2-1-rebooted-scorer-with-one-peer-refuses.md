# check2-1: a rebooted scorer with one live peer and no coordinator does not score (open)

- **Found by** a model tester, on separate scorers and coordinators. It came with the fix of [replica-4](replica-4-empty-disk-forgets-seal.md) and replica-5; release 0.4.0 scores here.
- **Symptom.** One scorer of a group is down, and a second one's machine reboots on an intact disk. No coordinator outside that machine's zone answers. Both live scorers answer 503 until a coordinator or the third member returns,
  or until `nodes confirm`. `/readyz` blames the peers, and no wait reason names the reboot. A restart of the process alone scores.
- **Promises.** A scorer needs only one live peer, with every coordinator down. A machine that reboots while another zone is away scores.
- **Cause.** None of `SealGuard`'s four proofs holds.

## Why it is open

Take a group of A, B and C, where A and B reach only each other.

1. A has rebooted, and everything else is down. A and B must acknowledge.
2. B was cut off, A and C sealed the group, and barriers now skip it. A has returned from a snapshot of the whole machine from before its seal. If A and B acknowledge, a flush passes those records, and they are deleted with the group.

A and B have the same disks, tmpfs and messages in both. No rule on those two separates the cases, so keeping both promises means that case 2 must be impossible or harmless, or that A has evidence which a snapshot does not restore.
Refusing costs availability in a double fault, and has an exit. Acknowledging loses confirmed records, so the refusal stays.

## Options

All are by reasoning; none was built.

| Option | Keeps both? | Cost |
|---|---|---|
| End a group's barriers only once all three members have sealed it, or an operator has declared the absent one stopped | Yes: B then has the seal, or barriers still cover the group | With one member dead and replaced, the loss of another zone stops watermarks at `under_replicated_count` 0, until that declaration. A removed member that still runs reopens case 2 |
| Keep polling a retired group until its third member has sealed it, and cut what it acknowledged late | No record is lost, but a flush passes it | Weakens `flush` and watermarks; a late label may miss its window |
| Store a counter outside the snapshot: a TPM's, or the hypervisor's VM generation id | Yes, where the platform has one that a reboot keeps and every restore changes | Platform-specific, and blind to a restored volume in the case of the generation id. Other machines keep today's refusal |
| Accept a coordinator of the machine's own zone | Only for a lost zone plus one coordinator | Unsound, since a whole zone may return from a snapshot |
| Ask any node of another zone, and retire only once every node has stored the seal | Only while such a node other than B runs, or B is the one that stored it | This is the first option with more nodes to wait for |
| Let B acknowledge only under a lease from the controller | No | Scoring would stop with the coordinators, even without a reboot |
| Trust a clean shutdown | No | A snapshot of a stopped machine has that marker too |

The first option is the only general one. It moves the wait from scoring to watermarks, and changes the controller's retirement and the meaning of `under_replicated_count`, so it needs its own fault runs.

## Test

`LostSealScenarioTest.scoresAfterARebootWithOnePeerAndNoCoordinator` states the promise and is expected to fail. Its control, with a restart of the process, passes.
`LostSealTest.formsNoQuorumWithAMemberThatMissedTheSeal` has case 2, and must keep passing. A fix also changes `LostSealTest.needsOnlyOnePeerAfterTheOperatorHasConfirmedARebootedDisk`, which requires today's refusal,
and removes the calls of `confirmDisk` from `StaleStateTest.runWithoutTwoScorers` and `WatermarkScenarioTest.scorersConfirmEachOthersClocksWithoutAController`.
