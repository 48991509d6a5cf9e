# Disks that hang, and calls that fail

**In release 0.4.** The watchdog and the rules for discarding data hold. [The last section](#slow-disks) has the rule for a disk that is slow but answers.

## Hung disks

An outside check hung the fsyncs of a node that was controller and ZooKeeper leader. The archive's client shared a loop with the local replica, so no cut was
archived, and cuts stopped when the store was full. Nothing ended the term, since a leader commits on its followers' acknowledgements.

| Option | Verdict |
|---|---|
| Halt the process on a stall | Its scorer could go on, and a restart hangs too |
| A probe that writes and syncs a file each second | An fsync a second on every node, and blind to one file that hangs |
| Stop every role that uses the disk | When a shared disk stalls, every joiner would lose its state and replay at once |
| Time each call (`DiskWatchdog`); stop ZooKeeper, and let the joiner report a problem | Built. Partitions move only if another joiner is well |

The watchdog counts its own ticks, so SIGSTOP is no stall. A stalled loop refuses requests, because its queue would grow without limit and then block the
bulk connection. ZooKeeper's shutdown blocks on the hung write, so it runs on its own thread, after the election has been closed.

`python3 -m checks local hung-disks-3`, one run each, five hangs of 40 s, on a busy shared machine. Longest time without a joined cut, and without a model:

| Hung | ba1ed34 | Now |
|---|---|---|
| Controller, syncs | 15.3 s, 16.3 s | 4.4 s, 7.3 s |
| Trainer, all calls | 15.2 s, 19.7 s | 2.9 s, 3.2 s |
| Controller, all calls | 13.7 s, 38.7 s (the whole hang) | 2.7 s, 4.8 s |
| Joiner, syncs | 15.6 s, 16.5 s | 1.8 s, 3.3 s |
| Scorer, all calls | 15.2 s, 20.5 s | 2.8 s, 4.7 s |

On nine nodes the worst was 4.6 s and 7.3 s.

## Failing calls

The review found one step that took an error for damage, in ZooKeeper's directory, and praised the log's scrubber. The search for the others found worse:

- **The log** read zeros in place of a range that failed. One second of read errors on three replicas emptied their indexes, and the files were recycled. At a start, an
  unreadable tail passed for a torn one. On ba1ed34, the `disk-errors` check never recovers from its first fault.
- **The archive and the join** renamed an unreadable file to `~corrupt`, and nothing renamed it back.
- **`Files.exists` and `Files.isDirectory`** return false on any error, so a failed `stat` was a lost file.
- **ZooKeeper** resets an epoch file that it cannot open, and takes a directory that it cannot list for an empty one. Each load is now compared with a strict read.
- **A scorer** that could not read its schedule deleted its model files.

A bad sector must still end in a refill, so the log gives up after 10 s, but keeps the file and tries it again. The first version left that to the scrubber's
next turn, and needed 49 s to recover. Giving up at a start makes a replica suspect of an unknown loss, and two of those need an operator. So it waits
for its peers to have recovered, or 10 minutes.

## After a failed fsync

`POSIX_FADV_DONTNEED` before recovery, for the log and ZooKeeper. `O_DIRECT` needs aligned buffers and is missing on some file systems. Other files
get their names only after a successful fsync. The scrubbers still read through the cache: a failed fsync always leads to a recovery, and evicting would
make every scrub a disk read beside the log's fsyncs. Only the simulator tests this, since a failed writeback needs a faulty device.

## Digest mismatches

Taking every mismatch for damage, as the review proposed, was wrong. Under constant writes, a snapshot every 20 transactions and restarts, sound
databases were set aside in about 1 of 100 restarts: a follower that gets a fuzzy snapshot mismatches on the next two or three transactions, and then agrees again.
A fork mismatches on every one, so a server stops only if its newest transaction mismatches in three checks, 500 ms apart. It serves for that long. With that rule, 120 rounds of restarts logged 14 such mismatches and set nothing aside. If the leader is the
one that differs, both followers stop, and an operator decides.

## First start

The review proposed a majority of the coordinators. If the node's own word counts, two machines that are rebuilt from the output of `init` form a
new cluster, so it needs two others. The cost is that a new cluster needs all three coordinators once. A coordinator that has lost its disk gives no answer. One that
restarts right after its own check must still answer, or the others would wait for good, so the marker is renamed and not deleted.

## Every step that discards data

A failed call says nothing about a file: it is not taken for absence, damage or a torn write. These are the steps that give up stored data.

| Step | Needs |
|---|---|
| The log drops a range from its index | A wrong checksum, a missing file, or 10 s of failed reads. At a start that is 10 minutes, unless the peers have recovered. The file stays until the replica is up to date again, and is indexed again if it becomes readable |
| The log recycles a file | A truncation that the controller has committed, after a checkpoint in two zones |
| A join or archive file is renamed to `~corrupt` | A wrong checksum or size. It is deleted once it has been replaced. A file that cannot be read is copied again and not touched otherwise |
| A joiner deletes a file | The catalog of every checkpoint that it must hold, and none of them lists the file |
| The archive deletes a file | A deletion bound from the controller |
| ZooKeeper's database moves to `damaged/` | Readable files that fail to load three times, or a digest mismatch that lasts; and a quorum of the other coordinators that serves |
| ZooKeeper truncates its last record, or deletes a snapshot | A complete read of that log; three newer snapshots that are valid |
| A scorer deletes a model file | A schedule that does not name it |

A node that cannot read `log/state`, or a position in its identity directory, does not start.

## Slow disks

A **slow** disk of a joiner or coordinator makes it give up its join partitions, and `status` calls it stalled. Its ZooKeeper server goes on. That is when five syncs of one byte in a row have each taken over 500 ms, and 8 times as long as those of the other zones.
It gets partitions again 30 s after that has ended, or within 10 s if a joiner or coordinator of another zone is down or slow as well.

A node that cannot write its positions to its identity directory logs that, and acknowledges no archive file until the writes succeed.
