# check2-1: a rebooted scorer with one live peer and no coordinator does not score (open)

- **Found by** a model tester, on separate scorers and coordinators. It came with the fix of [replica-4](replica-4-empty-disk-forgets-seal.md) and replica-5; release 0.4.0 scores here.
- **Symptom.** One scorer of a group is down, and a second one's machine reboots on an intact disk. No coordinator answers. Both live scorers answer 503 until a coordinator or the third member returns,
  or until `nodes confirm`. `/readyz` blames the peers. A restart of the process alone scores.
- **Promises.** A scorer needs only one live peer, with every coordinator down. A machine that reboots while another zone is away scores.
- **Cause.** None of `SealGuard`'s four proofs holds.

## No complete fix exists

Take a group of A, B and C. Three requirements are at stake:

- **R1.** A scores with B after a reboot on an intact disk, with every other node down.
- **R2.** A flush holds all that was acknowledged, even if one machine has returned from a snapshot.
- **R3.** Once a spare has replaced a silent member and `under_replicated_count` is 0, flushes survive the loss of a zone.

| Run | Events | Required |
|---|---|---|
| X | At time t, B's links fail. A spare is added and replaces it. Later A's zone falls silent | By R3 a flush succeeds, without A and B |
| Y | As X, but A has returned from a snapshot of time t, and reaches only B | The other nodes see X, so the flush succeeds. By R2, A and B must refuse |
| Z | At time t every other node stops, and A loses power. It boots when A does in Y | By R1, A and B must acknowledge |

In Y and Z, A has the same disks and an empty tmpfs, and B the same history and clocks. So no rule keeps all three, whatever A and B store or exchange. Refusing has an exit, and acknowledging loses records, so R1 yields.

The argument needs exactly these conditions:

1. A's machine has rebooted, and no controller or operator has confirmed it since. Otherwise tmpfs separates Y from Z.
2. Since A's start, it has had no answer of C or of a *witness*: a coordinator of another zone, or one of its own zone that has not gone back. In Y each of those has the seal.
3. A was silent for long enough to be replaced and restored. During a drain that takes seconds, so no real reboot is shorter.
4. The platform has no counter that a snapshot leaves alone.

## What was narrowed

The refusal was wider than condition 2 in two ways.

| Case | Fix | Test |
|---|---|---|
| The only live coordinator is in A's zone, as when a zone and one more coordinator are down | `GroupsWitness` keeps the version of a node's groups on tmpfs, once a controller has confirmed it. A coordinator whose groups reach it has not gone back, even across a restart | `LostSealScenarioTest.acceptsACoordinatorOfItsOwnZoneThatHasNotGoneBack` |
| A reaches only B, but B reaches C or a witness | B relays the request (`ViewRelay`) | `LostSealTest.acceptsAnAnswerThatItsPeerRelaysAfterTheUpgrade`, `learnsOfTheSealThroughTheRelay` |

The cases that must score failed without these fixes. Both wait for `upgrade finalize`: `log.relay-view` and `log.read-groups` are new calls, and `Update.groupsConfirmed` is false until then.
A longer chain of relays is not tried. The status of a scorer that still refuses now names `nodes confirm`.

`StaleStateTest`, `WatermarkScenarioTest` and `ModelServingTest` reboot two scorers with every other node off, which is run Z. So the cases that write keep their calls of `confirmDisk`, without which they still fail. Two cases of `StaleStateTest` have their original form again.

## Options

Each gives up one requirement. The first was built, as the next section describes. The others are by reasoning.

| Option | Keeps R1 and R2? | Cost |
|---|---|---|
| End a group's barriers only once all three members have sealed it, or an operator has declared the absent one stopped | Yes: B then has the seal, or barriers still cover the group | With one member dead and replaced, the loss of another zone stops watermarks at `under_replicated_count` 0, until that declaration. A removed member that still runs reopens run Y |
| Keep polling a retired group until its third member has sealed it, and cut what it acknowledged late | No record is lost, but a flush passes it | Weakens `flush` and watermarks; a late label may miss its window |
| Store a counter outside the snapshot: a TPM's, or the hypervisor's VM generation id | Yes, where the platform has one that a reboot keeps and every restore changes | Platform-specific, and blind to a restored volume in the case of the generation id. Other machines keep today's refusal |
| Ask any node of another zone, and retire only once every node has stored the seal | Only while such a node other than B runs, or B is the one that stored it | This is the first option with more nodes to wait for |
| Let B acknowledge only under a lease from the controller | No | Scoring would stop with the coordinators, even without a reboot |
| Trust a clean shutdown | No | A snapshot of a stopped machine has that marker too |
| Let A and B promise each other, while they have no controller, that neither counts towards two seals | Only if the outage precedes the reboot | It gives up R3: a member that dies during the outage could never be removed. A power loss of every machine is still refused |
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
`LostSealTest.formsNoQuorumWithAMemberThatMissedTheSeal` has run Y, and must keep passing. A fix also changes `LostSealTest.needsOnlyOnePeerAfterTheOperatorHasConfirmedARebootedDisk`, which requires today's refusal,
and removes the calls of `confirmDisk` from `StaleStateTest` and `WatermarkScenarioTest.scorersConfirmEachOthersClocksWithoutAController`.
