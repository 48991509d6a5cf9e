# Disk space

## Problem

A stress test by a model kept the coordinators down until the log had filled three disks of 800 MiB, which it shared with the join. After they returned, nothing was scored or joined, in 4 of 4 runs. Only a checkpoint truncates the log,
and the log had left 64 MiB, where a joiner needs 256 MiB and a cut holds up to 512 MiB. Added joiners did not help, since placement ignored free space.

## Options

| Option | Weakness |
|---|---|
| A fixed reserve of the joiner's minimum and one cut | 768 MiB, so a small disk could log nothing |
| The log takes at most half of the free space | The whole backlog fits, but scoring would survive only half as long an outage |
| A ballast file that the joiner deletes | One more file and state, for the same space |
| **The minimum, plus the log's own size up to two cuts** (now four, see below) | On the 800 MiB disks the log stops at 258 MiB instead of about 650 |

## Choice

The reserve alone was not enough, which the simulator showed. An owner went on applying cuts while its checkpoint was being copied, filled the disk, failed, deleted the files and began again, for ever.
So on a nearly full disk it checkpoints early and waits for the commit. Waiting for the truncation too was rejected: that needs every partition, and the waiting one blocks its node's feed.
Files that the log keeps for reuse are deleted as soon as the free space is below the reserve.

In one run of the same test, scoring resumed between 20 and 30 s after the coordinators' start. The 258 MiB of log became 149 MiB of join files.

If the join's files are larger than the log that they replace, as with the simulator's blocks of 32 rows, the disk is really too small, and the join stops again after some cuts.

## Truncation through a backlog

The simulator's test of this case began to fail after the log's commits were packed. The same disk then held a longer backlog (3,650 predictions instead of 3,308), but the fault was older:
the test had one seed, and 17 of 31 seeds failed before too. Wrong guesses were the join's hard-linked versions and the simulated disk's accounting of links.

A listing of the disks during the recovery showed checkpointed cuts of the backlog that were not truncated. The reserve assumes that each checkpoint frees its cut, which was false in three ways:

1. The controller recorded a truncation point at most once a second (100 ms in the simulator). A backlog's cuts are made back to back, so they shared one point, and nothing was truncated until the join had stored them all.
2. It kept 32 points and removed those closest in time, which are the backlog's. So a log of 500 GiB had gaps of 16 GiB or more, against a reserve of 1.25 GiB.
3. The points were only in memory. A new controller had one, at the newest cut.

A point is now also due after a sixteenth of a full cut, and is not removed if that would leave a gap of more than one cut. A new controller that finds more than one cut untruncated reads the cuts ahead of the checkpoint,
and truncates by their segments. Storing the points in the metadata was rejected, since the cuts already hold the same offsets.

| Build | Seeds of 31 in which scoring resumes |
|---|---|
| Before the packed commits | 14 |
| With them | 10 |
| Each checkpointed cut is truncated | 19 |
| And a reserve of four cuts instead of two | 31 |

In the third row's failures that were examined, either about 500 KiB were free and the checkpoint of the next cut of 128 KiB did not fit, or the log was empty and the other files left less than the minimum.
Two cuts were too few in any case: two may share a point, the join applies a third during the 5 s before the truncation, and merged files coexist with their inputs until the commit.
The larger reserve costs 1 GiB of log on a large disk, and nothing while the log is below 1 GiB. In the simulator it also shortens the backlog by about a quarter, which is part of the last row's gain.
It is slack and no proof: a join that is larger than its log can still outgrow the disk, and then only more space helps.

The reserve was chosen on those seeds. Of 31 new ones, 29 resumed scoring and passed the audit, and 7 of 12 with the controller killed during the recovery.
In all 7 failures the log was truncated to 65 KiB or less, and the archive had grown to 1.3 MiB of the 2.3 MiB disk; in the one that was traced, at the trainer's checkpoint. The archive does not leave the joiner's minimum free.
So the test's disk does not hold the steady state, and its last condition holds only because the log's truncation usually precedes that checkpoint. This is open.

On real processes (one run, three tmpfs of 800 MiB, a loaded machine) the log stopped at 322 MiB. Scoring resumed 20 to 30 s after the coordinators' start, and no score failed in the 10 s after that.
That backlog was within the reserve, so the run shows no regression, and does not exercise the three faults above.

## Placement

A joiner reports its free space. It gives up copies below a tenth of their size, and takes one only if a fifth remains; the gap keeps copies from moving back. Weighting every joiner's load by its disk was rejected, since load is CPU too.
A joiner without space is left out of the balance, or the planner would split partitions without end for a move that it cannot make. This was tested on the planner alone, with 300 random sets of disks.

## When the stored data fills the disk

The known issue disk-1 blamed the archive for using the space that the log leaves to the join. Two fixes were tried in the simulator, on three nodes with every role, and neither was kept.
Traffic filled 2.5 MiB of free space, where the joiner's minimum is 1 MiB. Then `retention set` shortened the retention to a day.

| Build | Seeds of 15 in which scoring resumed |
|---|---|
| **Unchanged** | 15. In an earlier run, 5 of 6 |
| The archive refuses a trainer's checkpoint that leaves under a quarter of the minimum | 13 |
| The same, under the whole minimum | 2 |

Only a new checkpoint lets the trainer delete its larger ones, and the join what the trainer has read. So the reserve is for them too, and only the log, which admits new data, may stop early.

The other guess was that the minimum itself stops the join, since a joiner below it reports a full disk. With a quarter of it as the threshold, the same tests passed and failed:
a joiner keeps its partitions while no other is available, and works until a write fails.

So a disk on which the log has stopped has an exit, a shorter retention, as long as one checkpoint fits. `RetentionChangeTest` has both cases. The join deletes a file only after a checkpoint,
and reaches the shorter retention only through its backlog. So each joiner now [holds that space in a file](../bugs/0.4.1/disk-1-no-space-for-a-checkpoint.md).

## One budget

That exit needed a watermark, which the [log refused](../bugs/0.4.1/volume-2-full-disk-refuses-watermarks.md), and the [aggregates](../bugs/0.4.1/volume-1-aggregates-fill-the-disks.md) took the reserve. Each writer had its own rule, or none.
`DiskBudget` now orders them. The *backlog* is the log that is not truncated, up to four cuts.

| Stops, in this order | Leaves free on a joiner's disk | On another |
|---|---|---|
| New copies of aggregates, spill files, log files that are kept for reuse | 384 MiB and the backlog | 192 MiB |
| Serving copies, old model versions | 264 MiB and the backlog | 72 MiB |
| Predictions | 256 MiB and the backlog | 64 MiB |
| Labels, aliases, the log's repair | 192 MiB and the backlog | 48 MiB |
| Watermarks, tombstones, [repair that a barrier waits for](../bugs/0.4.1/check2-6-restart-on-full-disks-stops-flushes.md) | 64 MiB | 16 MiB |
| The join, the archive, the metadata | Nothing | Nothing |

These are limits on the measured free space, and no accounts: the join's and the archive's sizes are not known in advance, and other programs share the disk. The last row has no limit, for the reason of the previous section.
The steps are fractions of the joiner's minimum, and were not tuned.

A source whose labels up to its next watermark exceed their 64 MiB cannot move the frontier. An erasure or a shorter `retention` still frees whatever the frontier has passed.
