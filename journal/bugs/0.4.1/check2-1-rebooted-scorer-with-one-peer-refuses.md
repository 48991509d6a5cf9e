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

The first was built, as the next section describes. The others are by reasoning.

| Option | Keeps both? | Cost |
|---|---|---|
| End a group's barriers only once all three members have sealed it, or an operator has declared the absent one stopped | Yes: B then has the seal, or barriers still cover the group | With one member dead and replaced, the loss of another zone stops watermarks at `under_replicated_count` 0, until that declaration. A removed member that still runs reopens case 2 |
| Keep polling a retired group until its third member has sealed it, and cut what it acknowledged late | No record is lost, but a flush passes it | Weakens `flush` and watermarks; a late label may miss its window |
| Store a counter outside the snapshot: a TPM's, or the hypervisor's VM generation id | Yes, where the platform has one that a reboot keeps and every restore changes | Platform-specific, and blind to a restored volume in the case of the generation id. Other machines keep today's refusal |
| Accept a coordinator of the machine's own zone | Only for a lost zone plus one coordinator | Unsound, since a whole zone may return from a snapshot |
| Ask any node of another zone, and retire only once every node has stored the seal | Only while such a node other than B runs, or B is the one that stored it | This is the first option with more nodes to wait for |
| Let B acknowledge only under a lease from the controller | No | Scoring would stop with the coordinators, even without a reboot |
| Trust a clean shutdown | No | A snapshot of a stopped machine has that marker too |
| Let A and B promise each other, while they have no controller, that neither counts towards two seals | Only if the outage precedes the reboot | New durable state. A power loss of every machine is still refused, and a removal reopens case 2 |
| Accept a reboot that was shorter than the time for which barriers outlast two seals | Only for such a reboot | A threshold on wall clocks. Minutes of it would have the first option's costs for as long |

## The attempt

The first option takes two lines. `GroupProgress.advanceBarriers` ends a group only at three seals, and `SealGuard.knowsSeal` accepts one member's answer on a trusted disk.
The tester's script then passed. So did `StaleStateTest`, `WatermarkScenarioTest` and the reboots of `ModelServingTest` as release 0.4.0 has them, without `nodes confirm`. But a member that never returns must leave somehow:

| An unreachable member's drain | Result of replica-5's script with a snapshot |
|---|---|
| Counts as its seal | 20 of 20 acknowledged scores were lost, at `under_replicated_count` 0 |
| Does not count | `nodes remove` got 409 until its 90 s had passed, and would for ever. So a dead scorer could never be removed |

In both, `under_replicated_count` stayed above 0 beside a replaced, dead scorer, so `CollectorTest.replacesScorerThatIsGoneForGoodAndNamesItUntilThen` failed. Eleven more cases failed, since they expect such a group to retire, or today's refusal.

So these cannot all hold: an unreachable scorer can be removed, flushes then survive the loss of a zone, a snapshot loses nothing, and a reboot needs only one peer. After the removal, a silent A is either a lost zone or a snapshot that
writes with B. What remains is an input: `nodes remove` could require the operator's statement that the machine is stopped. That breaks the runbook of 0.4.0, and moves a wait from a rare double fault to every dead scorer, so it was not built.
The attempt was undone. It changes neither core2-1, which involves no seal, nor replica-10, where the replaced machine is the removed member.

## Test

`LostSealScenarioTest.scoresAfterARebootWithOnePeerAndNoCoordinator` states the promise and is expected to fail. Its control, with a restart of the process, passes.
`LostSealTest.formsNoQuorumWithAMemberThatMissedTheSeal` has case 2, and must keep passing. A fix also changes `LostSealTest.needsOnlyOnePeerAfterTheOperatorHasConfirmedARebootedDisk`, which requires today's refusal,
and removes the calls of `confirmDisk` from `StaleStateTest.runWithoutTwoScorers` and `WatermarkScenarioTest.scorersConfirmEachOthersClocksWithoutAController`.
