# training-9, history-12, api-12: a retry across the horizon missed its record

Found by an independent tester, which is a model. A payment was scored just within the retry horizon and retried just beyond it, before its record was
joined. It got the newest version.

## Cause

One flush per version assumed that earlier versions score nothing afterwards. They score late payments for a whole horizon.

## Fix

A look-up follows a flush that started after the request, or 2 s after the last time at which it could have got another answer. By reading, an append
that is acknowledged later than that can still be missed.

## Test

`RetryScenarioTest.acrossTheHorizonBeforeItsRecordIsJoined`, which failed before the fix.

## Cost

Old requests share a flush each for 2 s after they leave the horizon, a version takes effect, or a feature is retired. That was not measured.
