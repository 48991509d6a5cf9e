# core2-1: a snapshot hides a loss in two zones (fixed where any evidence survives)

- **Found by** a tester, which is a model, on six processes.
- **Symptom.** Zone c's scorer is down, and a snapshot of a's machine is taken. The scorers of a and b acknowledge 20 scores that no cut has. Then a's returns from the snapshot, and b's on an empty disk.
  That is beyond the fault model, but nothing waited for `declare-data-lost`: a flush succeeded, and the scores got 404.
- **Causes.** Only b knew of a's later position, and kept that on the disk that it lost. And a rebooted replica served as the source of a refill before its peers had checked its position, so even c's evidence could come too late.

## Fix

- While one of its peers is away, a replica also saves the others' positions in its identity directory (`PeerPositionFile`). The first acknowledgement of each 500 ms sends the position at once.
- A rebooted replica reports a group as trusted only once both other members have had the chance to expose its disk.

Both a and b are then suspect, and the status asks for `declare-data-lost`.

| Attempt | Result |
|---|---|
| An unverified replica needs trusted sources | No test changed, and by reading it has no effect: the emptied member refills from the unverified one, and is then trusted |
| An unverified replica that has seen a suspect member waits for `nodes confirm` | 74 of 200 seeds of `RandomFaultTest` and 4 cases of `DiskLossTest` fail, one being a reboot of every machine with one emptied disk |
| Wait only if the disk records that the third member was absent | Not built. The second run below still waits |
| Save the positions of the periodic exchange | The script failed 3 of 3 runs, since its 20 scores take 25 ms |
| And send the position with the first acknowledgement | It failed 2 of 3: a peer counted as away only after two timeouts |
| **And count a peer as away after one failed call** | It passed 3 of 3 |

A review of that fix found a gap. An emptied replica starts with the initial groups, and gave no position to a scorer that had been added since. It now answers any node from the file.
`DiskLossTest.anEmptiedDiskExposesTheSnapshotOfAPeerThatItHasForgotten` lost acknowledged calls before.

## What remains

The evidence is gone if b loses its identity directory too. It is not yet written if b fails within half a second of the first call after the snapshot, or within a second or two of a silent failure of c.

Take a second run, in which a's machine loses power at the moment of the snapshot, and b loses the same disks. Every node has the same bytes as in the first run, and gets the same messages. There only one zone
has lost data, so promise 1 requires the refill without an operator. A rule that waits in the first run waits in the second. A synchronous record of a's position on b would close the short intervals, for a further round trip and fsync
in every call while a zone is down, and would not survive the reinstallation. ZooKeeper and the archive accept an emptied peer's answer for the same reason.

## Tests and cost

`DiskLossTest.anEmptiedDiskStillExposesItsPeersSnapshot` (8 seeds) and `aRebootedDiskRefillsNoMemberBeforeBothHaveCheckedIt` (4) fail without their part of the fix. `waitsForOperatorAfterASnapshotAndAWipe` and
`waitsForOperatorAfterAWipeThatDirectlyFollowsASnapshot` have the two remaining cases, and are expected to fail.

The file `log-peer-positions` is new, and is written only after `upgrade finalize`: up to four times a second for each live peer while another is away, and otherwise not. Its effect on latency was not measured.
