# Exactly-once training without trusting the trainer

**In release 0.4.** Rounds are committed and replayed as described. A base checkpoint is now kept for 3/64 of the retention: see [expiry.md](expiry.md).

## Problem

A trainer can be killed or paused at any point, and a former one can wake up. No example may be
trained twice or skipped, a standby must continue within 10 s, and the learner's state (tens of MB)
is too large to save with each round at a round every 1.9 s.

## Options

| Option | Verdict |
|---|---|
| Checkpoint every round | Not built: 25 MB to three coordinators every 1.9 s |
| A standby that trains along | Not built: three times the training CPU and join reads on three nodes |
| **Commit each round's cuts first, checkpoint lazily, replay** | Chosen. The round ledger alone gives safety, since any trainer computes the same bytes |

A checkpoint is written after 2.5 s of work, which bounds the replay by time, not by a count of rounds.

## Numbers

Three nodes, speed 480, 5,000 payments a second, on a machine with a load average of 45 to 55.

| | |
|---|---|
| Replay after a failover | 0.9, 1.8 and 2.3 s for 4, 9 and 3 rounds, loading included |
| SIGSTOP until a new cut is trained | 4.9, 5.2, 5.3 s; 4.1 and 4.8 s when the node was also the controller |
| Label until a version with its cut is effective | 2.3 to 4.1 s, and 2.3 to 4.3 s in a second run |
| Mean time between versions | 2.24 s in the first run, where the quality gate refused 8 rounds and left a gap of 14.7 s; 1.87 s in the second |
| Planted repeated round | Detected by 27 of 60 simulator seeds with random faults; it needs a trainer failover |

## Long backlogs

After a billion rows, one round took minutes. The reader discarded a full buffer for each half that it kept, reading and training
took turns, and the sample's thinning walked a tree map several times.

| Change | Gain by itself |
|---|---|
| Size each range by the density of the one before, and read it during training | Under 1.2 times the changes are read (`SortedChangeReaderTest`), against about 3 by arithmetic |
| Sample in an array with a hash index, thinned in one pass; decode only a record's header | 0.7 to 0.9 µs a change, against 1.6 to 2.0 on another machine |
| Both, on a cluster: 335,000 changes from 20 million payments, 1.5 GB heaps | 5.7 and 5.5 s, against 6.2 and 5.8 s on the same two VMs |
| The same with 600 MB heaps, so more ranges | 4.2 against 7.1 s on one VM; 6.9 s on another, where the old code was not timed |

So the gain is small until a round spans many buffers, and the billion-row case was not run again. What the remaining
time consists of was not profiled; at a shift of 6 the join still reads 1 row in 16.

Splitting a backlog into several rounds, to publish along the way, was not built. After a hold or a pause it would publish
labels that have since been corrected, and a history whose watermarks come last is one cut anyway.

## A stalled disk

A trainer whose disk froze kept reporting, and was never replaced: its archive loop was blocked, so the write neither failed nor
timed out. The trainer now counts a write as failed once the archive's own time limit has passed.

## Wrong guesses

- "Publish only after a round that changed an example" was wrong. The learner postpones fits to limit
  its CPU, so the fit that includes the last labels can fall in an empty round, and would never have
  been published. A round now also counts if its artifact differs from the previous one.
- The planted bug first sat in code shared with `reproduce`. It was "detected" by 24 of 30 seeds, partly
  because the reproduction was wrong and the trainer right. It now affects the trainer alone.
- Splitting a large round at time midpoints, with each range as a chunk, would make the chunks depend
  on the heap size, and cannot split one millisecond. Ranges are split by (time, id hash) instead, and
  chunks are cut from the sorted sequence by constants.

## Expiry, and bounds on a round

A base checkpoint held a sample of the previous 180 days, and was kept for 180 more. Storing references in place of records would not help: an expired
record cannot be read again, so no version that trained on it can be reproduced anyway. A base is now deleted 3/32 of the retention after its oldest record has expired.
A pause held the newest checkpoint and the join's files for good, so it now has a round every 1/64 of the retention. Checkpoints every 1/32 were tried, and made
the join miss its own deadline, since it erases only what had expired at the last one.

A round covers at most 16,384 cuts. It also covers at most 2^29 predictions, examples and label events, by the activity that it reads anyway: a larger range is
divided into equal numbers of cuts until its first part fits. A lower bound would split every round at 1,000,000/s further, and only the last part publishes. One cut that moves a frontier
by days is still one round, in bounded memory, since a model is trained on a prefix of whole cuts.

When two zones could not reach each other, standbys took turns at 8 s each. A standing probe would cost idle traffic, so the controller asks the trainer
nodes for an empty read of the join only while the active one is stalled.

## Measured on earlier releases

Three nodes with `-XX:ActiveProcessorCount=2` on one overloaded 32-core VM, at speed 480 with
`labeljoin bench --rate 5000 --pending 300000`.

| | |
|---|---|
| Time between versions | Mean 1.87 s, at most 3.1 s (39 versions, none refused) |
| Label in a closed window until the first version whose cut holds it is effective | 2.3 to 4.3 s (14 labels) |
| Trainer paused, until a standby has trained a new cut | 4.9 to 5.3 s; 4.1 and 4.8 s if it was also the controller |
| `models reproduce` over 89 rounds | 29 s |

A round publishes nothing until it ends. On three nodes on one 8-core VM, the first round after a pause in which 20 million
payments were loaded read 335,000 changes, and took 4.2 to 6.9 s, its fit included (4 runs).
