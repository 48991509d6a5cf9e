# Check of the verified clock, expiry and the joiner that trains

The tester was a model that wrote none of [that design](../decisions/verified-clock-steps.md). It read the code, and ran the simulator and local clusters.

## Findings

| Finding | Options | Choice |
|---|---|---|
| A restore of a backup over 10 minutes old, and an upgrade with a reboot of every machine, held the clock. A script for 0.3.1 left training stopped | Verify the time at which `restore` ran; follow any step at the first start; follow one shorter than `retention` | The last. Installing and copying can take hours after `restore`. `restore` refuses an older backup too, and a larger step would expire everything, so it stays held. The cost: wrong clocks in every zone at that one start expire data early |
| A rollback got 503 while the clock was held, and the test of that had been changed to confirm the clock first | Name the command in the error; publish at the machines' time; publish at the held time | The last. It needs no judgement of which time is right, and never lies in the future. Rule 2 exempts the retries that it changes, since those payments are ahead of the cluster clock. The test has its former name and assertions |
| No test showed that a step back of every zone has two causes | | `ClockScenarioTest.aStepBackOfEveryZoneLooksLikeTheCorrectionOfClocksThatWereAhead` |

## What held

Three local nodes at speed 86,400 published models without `clock confirm` in each case, after 11 to 14 minutes:

- `cluster stop` and `cluster start`;
- `backup`, and `restore`;
- the upgrade from 0.3.1, also with the stored clock offsets deleted, which stands for a reboot.

In the simulator, the scorers verify a pause of every coordinator's virtual machine. A joiner that is paused while it trains, and resumes after the trainer has taken over, counts no example twice.

The test of erasure without a trainer allows 4 rounds, which rule 13 already granted on a fast clock in 0.3.1. Another seed needed none:

| `retention` | Trainer | Erased after the expiry | Bound without the rounds |
|---|---|---|---|
| 2 days | Up | 8.3 h | 8.8 h |
| 2 days | Down | 8.3 h | 8.8 h |
| 8 days | Down | 18.0 h | 24 h |

## What remains

- A wrong step of every zone by under 1 minute, or by under 10 while every machine reboots, is followed. Holding is safer, but would need an operator after each power cycle. Such a step also closes windows that much early, if the sources' clocks share it.
- A joiner that trains has the sample in its heap. If that fills, whichever role allocates fails, which may be the joiner's. This was read, not measured.
- `VersionPublisher.isFromUndoneStep` serves only data of 0.3, and has no test.
