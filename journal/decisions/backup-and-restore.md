# Backup and restore

**In release 0.4.** The design holds. Each cluster now has its own backups in a location, and a copy of the data directories needs `recover-copy`: see [explicit-lineage.md](explicit-lineage.md).

## Problem

The only backup was a copy of every stopped data directory. It needed downtime and the identity directories, brought revoked tokens back, used cut numbers twice,
let a watermark pass lost labels unless the source was Kafka, and named cold objects that the cluster went on to delete.

## One cut

Committed checkpoints are at a different cut in each partition.

| Option | Verdict |
|---|---|
| Copy them with the log since the oldest | Brings streams, groups and their incarnations into the backup, and ties a restore to the old scorers |
| Force a committed checkpoint at one cut | An owner writes none while its last proposal is pending, so some partition would miss the cut |
| **An extra checkpoint that is never proposed** | Chosen. The log starts empty after a restore, so any topology works |

Three things must not be newer than that cut. The connectors' offsets are read before a flush. The metadata is read between two cuts, by a wrapper of the log's
collector. The archive is listed while the controller's writes wait: a page of rounds that was written a moment later would have had the name of one that the restored
cluster writes with other content.

## Cut numbers

| Option | Verdict |
|---|---|
| Keep the highest number in the identity directory, as for versions | It is lost with the machines |
| Add a constant, or the time since the backup | Two restores of one backup, or of two backups, can choose overlapping ranges |
| Fill the gap with empty cuts | A day is 345,600 cuts at the normal rate, and 43 million at the rate that flushes can reach |
| Add an offset in the API | Every reply and manifest that has a cut would need it, in both protocols |
| **A real gap, up to the milliseconds since `init`** | Chosen. Rounds are at least 2 ms apart, so no cluster catches up with that clock. The cut index and the join's cut table address cuts by a consecutive index |

The first controller chooses the number, not the command, so starting twice from one command's output is safe too.

Two guesses were wrong. The change feed's cursor stepped through cuts one by one, and would have walked the whole gap. And cut numbers are not 64 bits everywhere:
`CutGapTest`, which compares a store with a gap to one without, failed with a gap of 2^40, since the keys of an overflowed prediction's summaries hold 40 bits. That is
34 years of milliseconds; version numbers, at four a second, reach 2^31 after 17. `restore` refuses a cluster older than 16 years.

## Cold objects

| Option | Verdict |
|---|---|
| Name the cluster's objects, and have its collector spare them | No second copy, and a fast restore. But the collector must know every valid backup, the restored cluster must read its source's prefix, and each of the two must be fenced from the other's objects, also in a rehearsal. One mistake there deletes the only copy |
| **Copy them into the backup, and again into the new cluster's prefix** | Chosen. No object has two owners, and the backup also survives a loss of the cold objects. Objects are immutable, so each is copied once |

The price is a second copy, 49 TB at the size of `docs/capacity.md`, and a restore that moves it through one machine. That was not measured. Server-side copies would remove
the second cost, and are the next step; only the chosen option was built.

## Tokens and watermarks

A backup cannot know of a later revocation, so a restore issues new tokens and a new authority. Watermarks needed one flag per source: a connector's batches already carry
their offsets, and the controller already refuses one after a gap. A scorer of a restored cluster answers 503 until it has that flag and the backup's model, since the
defaults of a new cluster would have accepted a watermark and scored with version 0.

## The steps in release 0.4

| Step | What happens |
|---|---|
| Offsets | The controller reads the connectors' offsets and then flushes, so the cut has every label before them |
| Cut | It announces the next cut as the backup's. Each partition's owner writes an extra checkpoint there, so the log is not needed |
| Metadata | The controller reads the metadata before it makes another cut, and then lists the archive |
| Copy | The command reads the files through a scorer, four at a time, and verifies each. A damaged one is read from another replica. Meanwhile the cluster deletes none of them, cold objects included. That ends 60 s after the command is killed |
| Commit | The manifest is written last |

The command prints the cluster's id and its cut, which holds all that was acknowledged before it started. It reads back the files that the location already has, and copies those that are missing or damaged. Only a verified copy replaces a stored file. After a
failover it starts again with a new cut, at most four times. One backup runs at a time.

A listing of the location may lag, since the object `indexes/CLUSTER_ID` names every backup. A read must return an object's latest content. Nothing is deleted until
that object is `--keep` old, since it may lack an earlier backup.

If a write fails, as in a full location, the command deletes the expired backups that are older than the newest intact one, and tries once more.

`backup prune` deletes the expired backups by this machine's clock, and needs no cluster. Each cluster's newest intact one stays, since it may be its only copy.
`--include-newest` deletes it too once it has expired; do not use that while a backup runs. `--cluster ID` limits the command to one cluster. `backup` itself deletes
another cluster's backups only once all are older than `retention`, so that none can be restored.

- The new numbers rest on the wall clocks of the new coordinators. A cluster can be restored for 16 years after its first `init`.
- A directory keeps all objects side by side, and lists them slowly beyond some 100,000.

After a restore, cut numbers continue from the milliseconds since the first `init`, and version numbers from four times the seconds.
