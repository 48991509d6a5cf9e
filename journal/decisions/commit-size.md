# Commits that outgrew ZooKeeper

While a zone is down no group is replaced, and each cut rewrote all offsets of a group. At 18,000 streams every term ended on the same commit.

| Option | Verdict |
|---|---|
| Forget finished streams | The member that is down still has their data. Its peers would copy it back, and it would enter a cut again. The offsets are the tombstones |
| Replace the group, and delete the old one without its third member | Gives up a tail that only that member and a rolled-back one hold |
| One key a stream | 128 bytes of overhead each, and as many reads at the start of a term |
| Pages of 16 streams, with at most 2,048 segments and 256 truncated pages a round | Built. 100 groups of 3,500 streams commit under 384 KiB |

Other modules could make a commit too large as well, so `SplitValues` commits the large values of any write in parts, and then references to them. The
simulator's limit for that is 4 KiB. A journal of pending writes would also be atomic, but could not store one value above the limit.

The test with 18,000 streams also showed a linear search per stream in the health assessment, now a binary one. Polls and inventories still list
every stream, about 60 bytes each, so a group with many thousands costs its scorers CPU until the zone is back or its node is removed.

The state file lists every file, and passes its reserve of 512 KiB at about 7,000, so the reserve now follows it. Offsets of 1.7e14 bytes (40,000 records a
second for 180 days) and an archive of 95,000 files needed no change.
