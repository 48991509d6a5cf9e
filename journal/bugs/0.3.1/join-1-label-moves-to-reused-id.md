# join-1 = history-1: A redelivered label moved to the next use of its id

## How it showed

Two independent testers, both models, found it on running clusters of release 0.3.0. A fraud label was redelivered after its prediction had expired, and a later payment with the same id got label 1.

## Cause

"The earliest, if all are after it" was applied to the live predictions. Nothing was known of expired ones, in `applyLabel` or in `claimLabels`.

## Fix

`LabeledUses` keeps the id hash and the time of each prediction that gets a label, for events up to two retentions after it. It is read only for an event that is dated before its candidate, and for a claim. Such an event stays held if the id had an earlier labeled use.

[join-1b](../../decisions/label-identity.md) was closed by a limit on early labels.

## Test

`ExpiryBoundaryTest.aRedeliveredLabelOfAnExpiredPredictionLabelsNoLaterUse`, which failed before the fix.

## Cost

One table write for each labeled prediction, and one read for each claim; neither was timed. A new kind of file, `uses`, in format version 7 of the manifest.
