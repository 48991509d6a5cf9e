# status-4: only one of two stopped partitions was marked

- **Found by** an independent tester, which is a model.
- **Symptom.** Two of three partitions stopped, and the page marked one.
- **Cause.** It compared each lag with the source's median.
- **Fix.** It compares with the lowest lag.
- **Test.** `StatusPageTest.marksAMajorityOfLaggingPartitions`.
- **Cost.** None.
