# core-101: a replica with a slow disk never saved its position

- **Found by** an independent tester, which is a model.
- **Symptom.** A scorer started with 600 ms for each fsync. Its older disk was later believed, as in [K16](K16-rollback-with-identity-directory.md), and `flush` omitted 50 acknowledged labels.
- **Cause.** A position must not replace the evidence of an older disk until the verdict is durable. The code tested that no save was pending, and under load such a disk always has one.
- **Fix.** It tests that the save after the recovery has finished, and that the saved generation is the current one. The positions sent to the peers had the same mistake.
- **Test.** `DiskLossTest.detectsOlderDiskThatWasSlowSinceItsStart`, which failed before the fix.
- **Two tests had to change.** `StalledJoinExpiryTest` scored an old payment after it had stalled the join, which got a reply only for some random numbers (state-71b). That payment only makes a cut, and is now current.
  `WriterTest.repliesThroughOtherZonesWhileOwnDiskIsStalledOrFull` failed, since the fix shifts the simulator's random numbers. It required the reserve to be released 12 s after a stall began, but a save
  during the stall has four syncs of 1.5 to 4.5 s each. It now checks that 12 s later. The new `releasesTheReserveOfAFullDiskAtTheNextSave` allows 2 s without a stall.
