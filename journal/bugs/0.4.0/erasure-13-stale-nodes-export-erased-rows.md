# erasure-13: nodes that had missed an erasure exported its rows

## Symptom

In simulator seed 6850735, an export as of cut 43 had a cardholder's example after the erasure job was done. Rule 18 forbids that for earlier cuts too. The bug was in no release.

## Cause

A partition answered an export only after it had applied the erasure cut, which its node read from its own cluster state. Node n1 had been paused for 5 s, while its partitions moved
and the job finished at cut 57. When it resumed, it was both the export's scorer and the former owner, with the old partition table and the erasure cut 36. An export that names a cut
which its scorer knows asked no controller. Every other read begins with the controller's joined cut, and so was safe.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A joiner exports only while it holds a lease, and the job waits until every node has the cut or has lost its lease | A new term renews leases before its modules have published the erasure cut. Each job would take 4 s beside a hung disk |
| Every export waits for the newest joined cut | An export of an old cut would wait for each replay, also in a cluster that never erases |
| The reader asks the controller for the erasure cut, and sends it with its requests | Chosen. It costs one empty commit for each export |

So an export as of a cached cut now gets 503 without a controller, as other reads did already.

## Test

`ErasureTest.aNodeThatMissedAnErasureDoesNotExportItsRowsAsOfAnEarlierCut` isolates a node during the job, and failed before the fix.
