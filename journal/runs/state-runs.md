# Measuring a billion predictions

## Problem

The largest cluster had held 24 million predictions, all in the page cache. The claim is that cost does not depend on the size of the state.

## Method

| Option | Result |
|---|---|
| `bench --pending` at each size | It sets the clock from the size and the rate, so either the rate or the speed would differ between the sizes |
| **One schedule with plateaus** | Chosen: the same nodes, rate and speed at each size, and one audit of the whole |
| A page cache limited by small VMs | Memory comes with cores, and one core would have limited the load. A tmpfs file took all but 2.2 GB instead |

The plateaus have no 59-day-old rows at the smaller sizes, so two more clusters were loaded with history. The figures are in [capacity-runs.md](capacity-runs.md).

## What it showed

Nothing broke on the way to a billion. Joiners wrote 2.4 bytes for each byte that they kept. They held 4 to 7 of the 60 partitions, for a mean
of 6, so disks must be sized for the planner's tolerance and not for the mean.

The run was too kind in two ways, both because its clock was fast, and each hid a real cost: the number of files after months of small
checkpoints (join-file-count.md), and the ids within a real `dedupe_window` (join-id-index.md). Both were found by working through the
wall-clock numbers and then building only that part at full size. The cluster runs precede both fixes.

## Mistakes

- The first plateau began when the JVMs did, so its CPU time includes compilation. That favours the claim, and the comparison of 100 million with a billion is the one to trust.
- Filling the tmpfs files delayed the first two kills, which then fell 5 s apart in different zones. Checkpoints waited for a second zone, and each failover took 2 s.
- The audit of the separate cluster of 100 million found 99,985 held labels, and expected none. See below.
- The audit of the long run failed, with 442 of 540 checks for lost records. That is the share that had expired, 82%: the streaming audit assumed that
  nothing does. It now requires only payments within the retention. Three further retention periods on the same cluster, at 2,000/s, passed it.

## The 99,985 held labels

The previous cluster's label probe had run 8 s past the moment when the nodes were replaced. The labels were not inspected before the machines
were released, so the question was whether that probe explains them, or whether the join had left labels unclaimed.

By reading: the probe's calls retry for two minutes against the same addresses, and nothing in them names a cluster. Its ids come from the old
cluster's seed, so the new one never sees their predictions. A batch draws 10,000 times from the 51,840 payments of one day, and has its own label
time, so it holds 9,095 ± 27 distinct events. Eleven batches are 100,045 ± 90. An unrelated count would be that near a multiple of 9,095 once in 75 times.

Reproduced on three local nodes at speed 5,000, with the steps `1037:200` and then 3,000 a second:

| Run | Audit | Held labels |
|---|---|---|
| The load alone | Passed | 0 |
| The same on a new cluster at the same ports, while the old cluster's probe, paused before its first batch, went on | Failed, in that check alone | 273,101; the probe's 30 batches and 20 single labels predict 272,870 ± 150 |

The new cluster's clock must not be over a minute of wall time behind the old one's, or it refuses the labels. The reproduction set a later origin;
clusters that `init` creates together agree by themselves. So the probe is confirmed as a sufficient cause with the right size, and no fault of the join
showed. The run itself was not repeated. Stop every client before replacing a cluster.
