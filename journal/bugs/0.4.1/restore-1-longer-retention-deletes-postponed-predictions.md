# restore-1: a longer retention deleted the predictions whose expiry was postponed

- **Found by** a model that tested 0.4.0. A lagging frontier had kept 20 predictions past `retention`. After `retention set 30d`, all were deleted at an age of 1 day, once the frontier had passed them.
- **Cause.** One bound had two meanings. `getRetainedTime` never falls, so that refused times, unmatched labels, cuts and versions do not return. Expiry advanced to that bound too, although nothing before it had expired.
- **Fix.** Expiry, the hiding of overdue predictions and the status follow `getExpirableTime`: the time less the present retention. A cut's expiry time never falls by itself, so nothing that has expired returns.
- **Rejected, by reasoning.** Storing the cut's expiry time in the change would have lowered the other bound too. Scorers would then accept times whose model versions are deleted, and unmatched labels would be held again.
- **Tests.** `ExpiryPlannerTest.aLongerRetentionKeepsThePredictionsWhoseExpiryWasPostponed`, `PostponedExpiryTest.aLongerRetentionKeepsThePrediction`.
- **Limit.** The kept predictions are before `getRetainedTime`, as they were while their expiry was postponed. So their retries get 400, and an explanation can get 410 for an expired version. No format changes.
- **Cost.** Postponed predictions keep their disk space for the longer retention.
