# review-12: `declare-data-lost` succeeded without giving up a lost partition

- **Found by** a model's review of the design.
- **Causes.** It skipped a partition whose record was being written. And after that write, the controller had forgotten which joiners lack the checkpoint, until their next reports.
- **Fix.** It waits for the write, and the successor keeps those reports.
- **Test.** `JoinClusterTest.givesUpAPartitionWhoseRecordIsBeingWritten` failed in all three cases before, and in two with only the first half of the fix.
- **Limit.** One command gives up about 2,048 cold objects, and none of an owner that does not answer. The status goes on naming the rest, so repeat it.
