# status-2: the status blamed the wrong partition after a resize

- **Found by** an independent tester, which is a model.
- **Symptom.** Partition 1 stopped, and partition 0 was named and marked.
- **Cause.** `WatermarkWaits` knew only the configured partitions, with which added ones share a watermark.
- **Fix.** The reason names all partitions of that watermark. The controller's own reason says which one is behind, and the page leaves the one that it holds back unmarked.
- **Test.** `TrainingStatusTest.namesAnAddedPartitionThatMayHoldBackAWindow` and `StatusPageTest.marksTheAddedPartitionThatHoldsBackASharedWatermark`.
- **Cost.** None.
