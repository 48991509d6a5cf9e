# The cluster clock follows only verified steps

## Problem

To wall clocks, an outage and a wrong time source in every zone look alike. Release 0.3 followed such a step, and kept a second time for deletion so that it could undo it.
Testers, which are models, found what that could not undo.

| Bug | Symptom |
|---|---|
| K17 | A source sent the wrong time as its watermark, and windows closed for good |
| X22 | Deletion followed a step of up to 10 minutes at once, and any other after a day |
| K54 | The clock went back when the step was corrected |
| rule-6 | After a real outage, labels stayed held past `label_time + retention`, since they went by the deletion time |

A cut had three times, and the schedule of versions, the schema, the change feed and the trainer each had a rule for an undone step.

## Decision

There is one time, and a forward step needs a second reason: a monotonic clock that has counted it, or `clock confirm`. Otherwise the clock is held: it goes on by elapsed time.

| Question | Options | Choice |
|---|---|---|
| Who holds | Only the controller's cuts | Every node too. Otherwise `now` still goes back, and a scorer without a controller answers 400 to valid payments |
| Whose monotonic clock | The controller's | Any node's, through the existing time samples. All coordinators can then reboot for a day while the scorers run. A sample counts at its lowest possible value, or taking the maximum would advance a held clock |
| Across a restart | The boot id | The runtime store on tmpfs. Also the offset on disk, if it matches the wall clock: that covers the upgrade from 0.3, and machines without tmpfs |
| A suspend | Ask the operator | `/proc/uptime` counts it. A paused virtual machine does not, so a pause of all of them needs the command |
| The tolerance | 10 minutes in all cases | 1 minute where a monotonic clock contradicts the step, which is rule 10's lead. 10 minutes after a reboot of every machine, so that a power cycle needs no operator. Only the controller grants that, or one rebooted node would vouch for a step that the others refute |
| Deletion always trails by 10 minutes | It would cover the tolerance | No. At speed 720 that is 5 days, against rules 1 and 6, and it keeps the second time |
| A watermark ahead of a held clock | 503, or keep it until the confirmation | Clamped, as rule 7 says. A 503 would stop its labels too. Keeping it asserts too much if the clocks are corrected instead |
| `cluster start` confirms by itself | No command even after a reboot | No. One wrong clock would then delete a local cluster's data |

The first version stored the offset on disk only once it was verified. A kill just after the first cut then left none, and two zones that disagreed could not decide. The runtime store now serves that too.
It also stored no time, so scorers that rebooted during a long outage of the coordinators lost what they had counted, and `OutageScenarioTest` failed. Each node now stores its verified time every 30 s.

## What remains

| Case | Why | Test |
|---|---|---|
| A wrong step of under 10 minutes while every machine reboots is followed | It looks like a reboot that took that long | `ClockScenarioTest.aShortOutageOfEveryMachineLooksLikeASmallStepDuringAReboot` |
| K18: after a reboot, two zones disagree and the third is down. Payments of either time are scored | Zone b is ahead, or zone a has resumed from its last time after an outage. Refusing either time refuses every valid payment in one case. Watermarks get 503, and cuts go by elapsed time | `.aZoneThatIsAheadAfterARebootLooksLikeTheOtherOneBeingBehind` |
| If every zone steps back by over 10 minutes, `now` follows, while cut time stands still | Going on by elapsed time would leave a cluster that began with fast clocks ahead for good | `.aStepBackOfEveryZoneLooksLikeTheCorrectionOfClocksThatWereAhead`, `.aStepBackOfEveryZoneMakesNoValidWriteInvalid` |

## Costs

- After every machine was off for over 10 minutes, or every virtual machine paused for over 1 minute, training and expiry wait for one command.
- A restore and the upgrade count as that command, and a rollback does not wait: see [the check](../runs/check-0.4-clocks.md).
- The upgrade ends a deletion lag of 0.3. Its cuts keep theirs, so the join still reads `expiryLag`.
