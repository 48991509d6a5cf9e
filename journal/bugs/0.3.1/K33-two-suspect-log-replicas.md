# K33: two suspect log replicas waited for an operator

- **Found by** an earlier review, by a model. ZooKeeper's half of K33 is fixed with review-3.
- **Symptom.** Two members started with damage to different files. Watermarks and `flush` stopped until `declare-data-lost`, although every record had a copy.
- **Cause.** Damage that a start found had an unknown extent, and such a loss is refilled only from two trusted members.
- **Fix.** `log/state` has the inventory up to a position of the log. Damage before that position has a known extent, and copying it from any peer ends the suspicion.
  Every peer must first have answered, since only they may know that the disk has also lost its end.
- **Left, by design.** If two members lose their state or the end of their logs, they may have been the only holders of an acknowledged append. Only an operator may give that up.
- **Tests.** `DiskLossTest.recoversFromDamageToDifferentFilesOfTwoMembers`, which failed before the fix, and `waitsForOperatorIfBothHoldersOfACallLoseItsFile`.
- **Cost.** `log/state` has about 100 more bytes per stream.
