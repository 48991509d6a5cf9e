# core2-1: a snapshot hides a loss in two zones (open)

- **Found by** a tester, which is a model, on six processes.
- **Symptom.** Zone c's scorer is down, and a snapshot of a's machine is taken. The scorers of a and b acknowledge 20 scores that no cut has. Then a's returns from the snapshot, and b's on an empty disk.
  That is beyond the fault model, but nothing waits for `declare-data-lost`: a flush succeeds, and the scores get 404.
- **Cause.** The restored replica counts as rebooted. It copies from both members, of which the emptied one held the only evidence, and is then up to date.

## Why it stays

Take a second run, in which a's machine loses power at the moment of the snapshot, and b loses its disk. Every node has the same bytes as in the first run, and gets the same messages. There only one zone
has lost data, so promise 1 requires the refill without an operator. A rule that waits in the first run waits in the second.

| Attempt | Result |
|---|---|
| An unverified replica needs trusted sources | No test changed, and by reading it has no effect: the emptied member refills from the unverified one, and is then trusted |
| An unverified replica that has seen a suspect member waits for `nodes confirm` | 74 of 200 seeds of `RandomFaultTest` and 4 cases of `DiskLossTest` fail, one being a reboot of every machine with one emptied disk |
| Wait only if the disk records that the third member was absent | Not built. It spares a simultaneous power loss, but the second run above still waits |

A peer that remembers a later position exposes the snapshot, so only one that is taken while the third member is away goes unnoticed. ZooKeeper and the archive accept an emptied peer's answer for the same reason.

`DiskLossTest.waitsForOperatorAfterASnapshotAndAWipe` shows the bug, and is expected to fail.
