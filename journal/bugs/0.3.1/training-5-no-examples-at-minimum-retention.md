# training-5 = history-6: A prediction that expired before its frontier got no example

## How it showed

Two independent testers, both models, found it on running clusters of release 0.3.0. With `retention` equal to the longest window, that window had no example, in manifests with `completeness` 1.

## Cause

An example was emitted only for a prediction that was live when the frontier reached it. Any watermark lag above `retention` less the window dropped examples silently.

## Fix

A prediction is *mutable* while it is live or some frontier has not passed it. Labels, emission and deletion follow that, and reads still follow `retention`. A label for an expired, mutable prediction is applied, and also listed as held, as rule 6 requires. The change feed has such a change for 15 s, which is within the 30 s of rule 1. Keeping every change for 15 s was tried first, and failed `ErasureTest`.

That alone gave all 29,505 examples, but the two segments were still scored at 1.83 and 0.41 times their fraud rate: `TrainingSample` dropped each row at `retention`, in the round that brought its longest window. It now keeps a row for at least 1.5 times that window, and the ratios were 1.02 and 1.00 in one run.

Refusing the configuration was rejected: existing clusters have it, and no margin covers every lag.

## Test

`ExpiryBoundaryTest.aFrontierThatArrivesAfterTheExpiryEmitsTheExampleWithItsLabel`, with lags of a minute and of 30 days. Both failed before the fix. `TrainingSampleExpiryTest` covers the sample.

## Cost

Exactly one example and erasure on time exclude each other once a frontier stalls for longer than `retention` less its window. The example wins: deletion waits, and the disks grow meanwhile. `/v1/examples` never has such an example, and a consumer of the feed has 15 s for it. Predictions that had expired before the upgrade get no example. With a `retention` below 1.5 windows, sampled records stay that long in the trainer's checkpoints.
