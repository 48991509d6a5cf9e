# K54, X22, X9: limits of the promises about wrong clocks in every zone

A model found these by comparing the documents. The nodes cannot tell a forward step of every zone from an outage of that length, and the contract makes the clock run during an outage.

| Limit | Why it stays | Test, expected to fail |
|---|---|---|
| K54: the clock goes back when a step of over 10 minutes is corrected | It had to follow the step. Standing still instead would hide live predictions and stop all frontiers for the length of the step, and beyond `retention` refuse every payment | `ClockScenarioTest.theClockDoesNotGoBackWhenEveryZoneIsCorrected` |
| X22: deletion follows a step after a day of running time | Waiting for `clock confirm` would make every outage postpone all later erasure, for good, unless an operator acts | `ExpiryLagTest.neverFollowsAWrongStep` |
| X22: it follows a step of up to 10 minutes at once | Every restart is such a step, and would start a day of 503s for expired times. Data is deleted at most 10 minutes early | `ClockScenarioTest.deletionDoesNotFollowASmallWrongStepOfEveryZone` |

X9, the 503 for a time that is out of range only since a step, is no bug. A 400 tells the caller to drop a payment that is valid if the step was wrong. The 503 stores nothing, and becomes a 400 after `clock confirm`.
