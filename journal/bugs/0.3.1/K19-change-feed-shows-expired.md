# K19: The change feed has expired predictions after an outage

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. After an outage of 11 minutes without a later watermark, the feed returned 200 expired predictions.

## Cause

The feed hides by the corroborated time, since an outage looks like a wrong step of every clock.

## Fix

Showing such a row is wrong after an outage, and hiding it loses it for a consumer after a wrong step. So a scan that meets one gets 503, until a watermark, `clock confirm` or a correction of the clocks settles it.

The first attempt refused every such row, and failed `ClockScenarioTest`: a consumer that keeps up must get its changes during a wrong step. A cut's changes are therefore shown for its first 15 s, as late examples are.

The second attempt refused every row that had expired by the clock but not by the newest watermark. A tester, a model, showed that steady traffic always has one, so a scan from cut 0 failed for the whole lag (state-1). The refusal now ends once a watermark, or elapsed time, reaches the time to which the clock stepped. The feed then hides by the clock.

## Test

`ExpiryBoundaryTest.aPredictionThatExpiresDuringAnOutageLeavesTheChangeFeed`. It expected an empty reply, which `ClockScenarioTest` shows to be wrong, and now expects the 503 and then an empty reply. `aWatermarkPastTheOutageSettlesTheFeedAlthoughItTrailsTheClock` covers state-1. The first tester's script stops at the 503.

## Cost

Those scans are unavailable meanwhile.
