# archive-1: a backup's listing trusted a coordinator that had lost files

- **Found by** a model's reading. It was first left as beyond the fault model, and then reproduced in the simulator. It was not run on processes.
- **Symptom.** Two coordinators held a file. One lost it, the other was down, and the listing succeeded without the file. A backup copies only what is listed.
- **Cause.** `ArchiveListing` needs all zones but one, since a write reaches two. It counted the answer of a coordinator with an empty, older or damaged disk.
- **Fix.** `archive-position` in the identity directory has the key of the last acknowledged write. A coordinator that lacks that file, or finds one damaged, is suspect until it has copied the files of every other one, also across a restart.
  A known damaged file needs only its own copy. A suspect answer counts only if every coordinator answers.
- **Wrong at first.** It took a repaired file's key too, which an older disk may have. A tester of the fix, a model, found that by reading; `ArchiveNodeTest.theRepairOfAnOldFileDoesNotHideALaterRollback` failed.
- **Rejected.** Making every restarted coordinator suspect: after a power loss with one zone gone, no backup would be possible.
- **Left.** A data directory that goes back with its identity directory, as in [K2](K2-forked-history.md), or while the position cannot be written.
- **Tests.** `ArchiveNodeTest.aListingDoesNotRelyOnACoordinatorThatLostFiles`, whose four cases fail without the fix, and `twoIntactCoordinatorsListTheFilesAfterAPowerLossAndARepair`.
- **Cost.** One more small sync for each archive file. A backup fails while one zone is down and another is not refilled.
