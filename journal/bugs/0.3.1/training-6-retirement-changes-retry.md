# training-6, history-5, api-3, operator-10: retiring a feature changed a retry's score

Found by an independent tester, which is a model. An identical retry got 0.49 and then 0.05, and a second record.

## Cause

The parsers dropped a retired feature by arrival, not by event time, and the look-up of old requests compared the stripped request with the full
record.

## Fix

A retirement or restoration takes effect at an event time 1.5 s ahead, as a version does, and the command returns after it. A scorer whose peer knows
of more such changes is not fresh. `BatchScorer` drops the feature by the event time within the retry horizon. An older request is compared with its
records first.

A further tester, also a model, found two faults of that fix:

- A controller that failed between the commit and its publication left a change time in the past, as in [K14](K14-version-announced-late.md). The commit now keeps
  the previous schema until the change is in effect. A successor that finds it asks the scorers, and undoes the change if two zones answer and none has it. The command
  has not returned by then, and is repeated. `afterTheControllerFailsDuringARetirement` failed before.
- Once a feature had been retired and restored, an old attempt that added its value matched the record without it, and lost the value. That match now needs the same
  `attempt`. `anOldAttemptKeepsTheValueThatItAddsToARestoredFeature` failed before.

## Test

`RetryScenarioTest.afterAFeatureIsRetiredOrRestored`, within and beyond the horizon. Both failed before the fix.

## Cost

The commands take 2.5 s. A payment from before the retirement keeps the feature while it is within the horizon. The stored schema and `models.poll`
have format version 2; a stored version 1 is read as having no change times.
