# Fixes of losses, on real processes

A model ran each case once, on three to six processes of one busy machine.

| Case | Before | With the fix |
|---|---|---|
| feeds-1: 150 conflicting aliases, sent to different scorers | 0.4.0: the first id won 101 times | 150 times |
| erasure-14: five erased ids, written again while the join is paused | 0.4.0: a count of 5 | 0 |
| check6-2: a backfill, a paused join and a longer retention | 0.4.0: no example | Both examples |
| config-2: an expired marker and a longer retention | 0.4.0: still in the trainer's checkpoints and the blocks after 330 s | In no file after 287 s |
| core3-4: three held labels, and an outage of 15 s or 80 s | No label after 15 s | The two that were held at the scoring |
| core3-5: an alias after 6.5 or 13 days, with a retention of 6 | No label after 6.5 | The label |
| core3-6: attempts 10.5 minutes after their first records | All four were carried | Only the one that came first in its cut, until [check8-4](../bugs/0.4.1/core3-6-outage-makes-a-late-attempt-prompt.md) |
| core4-4 | No example | Its example |
| The testers' scripts of access-1 with its search of the files, access-2, replica-7 and restore-1 | Not run again | Pass |

K36's undecodable batch, review-11 and review-12 ran only in the simulator.

## New simulator seeds

| Build | Seeds | Result |
|---|---|---|
| 555569c7 | 100 from each of 2,310,000 to 7,310,000, in steps of a million | All passed |
| 9f5d7382 | 250 from each of 320,000 to 7,320,000, in steps of a million | 1,999 passed |

Seed 7,320,149 failed in the simulated client, and that is not repaired. `SimulatedErasures` repeated a payment through the faults until it was 22.5 hours old, the retention had become 20 hours, and the client does not expect the 400 that rule 10 requires.
