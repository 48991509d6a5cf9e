# The controller's cost per node

## Problem

With 300 idle nodes on one machine the controller took 44% of a core, against a target of 3%. The profile was taken at 60 nodes, where it took 17.5%:
8.3% in its loop, 6.0% in the transport, and 2% in ZooKeeper. It handled 555 messages a second: 305 heartbeats, 99 joiner reports, 30 reads of a cut and
120 polls of the log. That is 260 µs a message, because nearly each one woke two threads with cold caches (520 wake-ups a second), and because a crowded
local cluster runs without the optimizing compiler. Encoding and decoding were 38% of the loop's samples.

## Changes

The changes were measured together; each one's effect on the messages is from the counters. All figures are per second, idle, at 60 nodes.

| Change | Effect |
|---|---|
| A section names the roles that need it at once, and heartbeats are held for 600 ms from 24 members | Heartbeats 305 to 113; 133 with the witnesses below |
| Held heartbeats are answered on a common tick, and joiners' checks follow the wall clock | Wake-ups 520 to 280, with the other changes |
| An idle controller polls only for its idle cuts, and a scorer with new data wakes it | Polls of a scorer 4.4 to 0.8 |
| Joiners get the encoded cut as a section | Reads of a cut 30 to 0.3, and a round trip less before each cut is joined |
| A joiner that has reported within 700 ms skips its periodic report | Reports 99 to 51 |
| Checkpoint pointers are committed together, four times a second | Commits 5.1 to 3.2 |
| Standbys are pinged every 600 ms while a controller is heard | A standby's controller and transport threads 1.44% to 0.96% |
| Idle cuts and idle checkpoints get rarer with the cluster's size | None at 60 nodes. At 300, cuts are 6 s apart instead of 2.4 |
| A report no longer scans all partitions, nor a poll's reply all groups | Not visible at 60 nodes. Both were quadratic |

Two pairs of runs, at load averages of 50 to 130: 17.5% to 10.1% (before the last changes), and 18.5% to 8.4%. A pair under load starved on its six cores, and
was discarded. At 300 nodes, 15 s after the start as before, the controller went from 44% to 14.6%, and the other coordinators from about 5% to 2.8 and 3.3%. On 150 machines at
1,000,000/s it went from 0.65 to 0.31 cores, on smaller VMs and with that day's other changes. The coordinators' resident memory at 300 nodes rose from 237 to 306 MiB; that was not traced.

A node is still down 1.5 s after its last heartbeat. The longer hold only narrows the margin for a late one, from 1.2 s to 0.9 s. The simulator's clusters
have at most 15 nodes, so 400 seeds were also run with the threshold of 24 set to 3; all passed.

## What failed

- **Slower idle rounds** had been dropped once, because they delayed the first cut after a quiet spell. The scorer's wake-up call removes that cost.
- **Lazy delivery of the joined cut to scorers broke a promise.** Without a controller, the status is the highest cut that any scorer knows. A scorer
  returned cut 6 from a flush, the coordinators died, that scorer restarted, and the status said 5. Now one scorer per zone is a witness, and gets every change at once.
- **One tick for all heartbeats** would have added a reply to each urgent one. A heartbeat is due at its second or fourth tick of 150 ms instead.
- **Aligned reports hid a planted bug.** The join's fixture sampled the checkpointed cut every 250 ms, and a regression was now repaired between two samples.
  It checks every publication.

## What 3% would take

Detecting a failure in 1.5 s needs about 500 heartbeats a second from 300 nodes, and ZooKeeper and the election take 2 to 3% by themselves. Only a
tree, in which a few nodes per zone collect heartbeats and relay sections, would get near the target. It would add a level of failure detection to
save a fraction of one core per cluster, and was not built.
