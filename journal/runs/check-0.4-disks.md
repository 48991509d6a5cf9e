# Check of 0.4: the log's packed commits, and the join's growing block files

The tester is a model that wrote neither change. It read both, and ran them on four cores of an overloaded machine, so no figure here is a speed.
No run lost an acknowledged record or label.

## Faults that were fixed

All three were found by reading. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A version of a block file ended at a page of 1 KiB. The next append rewrote the 4 KiB block that holds the committed checkpoint's directory. The log assumes that a power loss can destroy such a block, and the join did not | A version is padded to 4 KiB, which adds at most 3 KiB a checkpoint | `GrowingFileTest.aTornAppendDamagesNoCheckpoint` |
| A replica that verified a file more slowly than its versions were replaced always found the damage in a name that was gone. Meanwhile new versions extended the damaged bytes, and counted as held | A fault in one version makes the others suspect. No copy extends a suspect until it is verified | `FileVersionCopyTest.repairsAFileWhoseVersionsAreReplacedFasterThanTheyAreVerified` |
| An unreadable version was "repaired" by a link to a longer one, which has the same sectors | The same | `FileVersionCopyTest.doesNotReplaceAnUnreadableVersionByALinkToTheSameBytes` |

`JoinFaultTest` now also checks that no file keeps bytes after its longest version. Without `trimFiles`, 7 of its 12 cases fail.

## What the simulated disk does not model

It tears a write into sectors of 512 B, but never changes a byte outside the write. So no cluster simulation needs `TailCopies`, or could have found the first fault;
`WalFileWriterPropertyTest` has its own, stricter disk. Its read errors follow a path and not an inode, which hid the third.

So the runs marked *strict* used a build with the fixes and three temporary changes: a torn simulated write may destroy its whole sector, every `PooledBytes` is pooled and
overwritten on release, and a borrowed append frame is overwritten on release. They were not committed, since the first changes what every pinned seed does.

## Runs

| Run | Result |
|---|---|
| Simulator, seeds 730000 to 730149 before the fixes, and 730300 to 730359 after | 210 passed |
| Simulator, strict, 730150 to 730299 and 6000700 to 6000799 | 249 passed; 6000730 is lease-1 below |
| Simulator, 6000800 to 6000839 | 39 passed; 6000812 is log-start-1 below |
| `chaos` with all faults, seeds 730101 and 730102 before the fixes, 730104 after | Audits passed. None drew `rollback`, so seed 730105 ran only that, four times, and passed |
| Strict: release 0.3.1 at 1,500/s under its own `chaos --url`; `kill -9` of all; start of 0.4; `kill -9` of all; `cp -r` of the data; start; two backups | Audit passed, 257,598 records. No node logged damage |
| Strict: restore of that backup, which has versions of growing files | The 256,948 examples of the 1h window are equal |
| Strict: `checks` scenarios `power-loss` (ext4), `damage-3`, `cold-storage`, `backup` | Passed |
| Strict: `checks.commit_latency` at 1,000/s with the third zone 60 and 150 ms away, and a kill | Audit passed; the median latency did not rise with the distance |
| Strict: marker strings in records, two failovers, then `erase`, with a retention of 200 s; `grep` of all data directories every 9 s | Erased records were in 270 file names, and in none after about 30 s. Expiring ones were in 255, and in none within about 30 s of the last one's expiry. The control marker stayed |

## Read, without a finding

- The slot that a commit does not write always holds the shared block's acknowledged bytes, also after failed writes and when commits reach the slots.
- A recycled log file has a new salt, so its old frames and slots fail their checksums. Only a filled file is recycled.
- A borrowed frame is released when its append completes. Commits are serial, and the queued rest of a failed append is dropped.
- A backup pins its versions on the owner. Disk use is summed from catalogs, so no link counts twice.

## Open

- **lease-1.** Two nodes of different zones that missed a command renew each other's lease while every informed node is down or unreachable. In seed 6000730, after a power loss everywhere,
  a new scorer asked a coordinator that had been down, and refused the labels of an added source with 400. [The lease's journal](../bugs/0.3.1/history-9-stale-scorer-passes-added-partition.md)
  had predicted it. Demanding a controller's lease would refuse watermarks in every outage of the coordinators, so a fix must treat refusals separately.
  `StaleStateTest.twoScorersThatMissedAResizeDoNotRefuseTheAddedPartition` is expected to fail.
- **log-start-1.** In seed 6000812 a node is killed 23 ms into its first start, and another zone becomes unreachable for good. The first returns unverified although its machine
  has not rebooted, so cuts wait. By reading, `RollbackDetector` stores the verified groups only once it has a position. With `nodes confirm` the seed passes its audit.
- Not run: a file system without hard links, which no node checks at its start, and block files near 2 GB. Each backup copies a partition's growing file whole.
