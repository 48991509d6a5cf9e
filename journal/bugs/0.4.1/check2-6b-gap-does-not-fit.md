# check2-6b: restarts on full disks stopped flushes if the gaps did not fit

- **Found by** the model that fixed [check2-6](check2-6-restart-on-full-disks-stops-flushes.md), in the simulator.
- **Symptom.** Two replicas of a group restarted with more missing data than free space. Flushes waited until space was added, and the attempt to copy used up the space of watermarks.
- **Cause.** A replica counted in a barrier only once it held everything that its peers held. A barrier needs less: one of any two members must report each acknowledged append.
- **Fix.** Without space for repair, a replica that has no known loss copies only what that requires, and its repair below the limit of labels takes only those streams.

| The replica | Copies | Why that suffices |
|---|---|---|
| Has restarted | Nothing | Its position on tmpfs shows that it holds all that it has acknowledged |
| Has rebooted | The streams in which its peers differ | Every barrier has one of those peers. Whichever loses its copy later must copy it from the other |
| Is suspect | Everything, as before | |

- **Not chosen.** The same rule on every disk. A copy also protects against a wrong `nodes confirm`, and evens out the directories of `recover-copy`.
- **Tests.** `FullLogDiskTest.barriersKeepTheirQuorumAfterRestartsWithGapsThatDoNotFit` and the 6 cases of `gapsThatTwoMembersHoldLeaveTheSpaceOfWatermarks` failed without the fix.
  `aRebootedReplicaOnAFullDiskNeedsWhatOnlyOneMemberHolds` fails if a reboot is treated as a restart.
- **A regression of this fix,** which a model tester found by reading: a replica with damage of a known extent fetched nothing on a full disk while one peer was away, so barriers had no quorum.
  Those streams are now required too. `aDamagedReplicaOnAFullDiskIsRepairedFromOnePeer` failed before.
  A cut still needs two zones. So while one is lost and another is full, flushes wait for the records that only the third holds, with or without damage.
- **Cost.** None. A rebooted replica still waits for space if a stream that only one peer holds whole does not fit, since it may have been the other holder. `nodes confirm`, which the status names, ends that wait.
