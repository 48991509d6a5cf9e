# Disk space of the log and the join

## Problem

A stress test by a model kept the coordinators down until the log had filled three disks of 800 MiB, which it shared with the join. After they returned, nothing was scored or joined, in 4 of 4 runs. Only a checkpoint truncates the log,
and the log had left 64 MiB, where a joiner needs 256 MiB and a cut holds up to 512 MiB. Added joiners did not help, since placement ignored free space.

## Options

| Option | Weakness |
|---|---|
| A fixed reserve of the joiner's minimum and one cut | 768 MiB, so a small disk could log nothing |
| The log takes at most half of the free space | The whole backlog fits, but scoring would survive only half as long an outage |
| A ballast file that the joiner deletes | One more file and state, for the same space |
| **The minimum, plus the log's own size up to two cuts** | On the 800 MiB disks the log stops at 258 MiB instead of about 650 |

## Choice

The reserve alone was not enough, which the simulator showed. An owner went on applying cuts while its checkpoint was being copied, filled the disk, failed, deleted the files and began again, for ever.
So on a nearly full disk it checkpoints early and waits for the commit. Waiting for the truncation too was rejected: that needs every partition, and the waiting one blocks its node's feed.
Files that the log keeps for reuse are deleted as soon as the free space is below the reserve.

In one run of the same test, scoring resumed between 20 and 30 s after the coordinators' start. The 258 MiB of log became 149 MiB of join files.

If the join's files are larger than the log that they replace, as with the simulator's blocks of 32 rows, the disk is really too small, and the join stops again after some cuts.

## Placement

A joiner reports its free space. It gives up copies below a tenth of their size, and takes one only if a fifth remains; the gap keeps copies from moving back. Weighting every joiner's load by its disk was rejected, since load is CPU too.
A joiner without space is left out of the balance, or the planner would split partitions without end for a move that it cannot make. This was tested on the planner alone, with 300 random sets of disks.
