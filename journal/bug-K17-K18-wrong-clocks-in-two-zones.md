# K17, K18: wrong clocks that nothing contradicts

Known from the design; an independent tester, which is a model, showed K17. Both stay open: each run equals one in which the contract demands the same
behavior.

## K17

Every zone's clock is 30 days ahead, and a source sends that time as its watermark. Windows close, and stay closed after the correction. Training then
waits for the wrong time too.

The nodes see exactly what they see after an outage of 30 days, where rule 8 requires the frontier to follow the watermarks after a flush. A frontier
never moves back, so the correction cannot reopen the windows.

| Option | Why not |
|---|---|
| Hold frontiers until `clock confirm` | It breaks rule 8 after every outage of over 10 minutes, and `aLongOutageStopsNothingAndAConfirmationEndsTheLag` |
| Resume training after the correction | New payments have examples at once, so it would train on windows without their labels |

The stall of that source's later watermarks is fixed with [K35](bug-K35-future-watermark-stalls-partition.md).

## K18

After a reboot, two zones disagree and the third is down. A time that is valid only by the wrong zone is accepted. The two zones are symmetric, so
refusing it refuses the right zone's times too: with a difference beyond the retention, every payment. Take zone a at time T and zone b at T + D. If a is right, promises 1 and 5
demand a 200 for a payment at T; if b is right, for one at T + D. The nodes see the same in both runs, so they must accept both.

## Tests

`ClockScenarioTest.aWatermarkByTheWrongTimeOfEveryZoneClosesNoWindow` and `twoZonesThatNeverAgreedAcceptNoTimeOfTheWrongOne` are expected to fail.

## A second review

Another model looked for small fixes, by reading, and found none. For K17, monotonic time could expose a step while the nodes run, but a suspend looks the same. For K18, the newest cut already bounds
the time from below, and an outage of any length is possible, so nothing bounds it from above.
