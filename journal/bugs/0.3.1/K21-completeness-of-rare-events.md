# K21: completeness was 0.99 while 7 of 9 declines had arrived

- **Found by** an independent tester, which is a model, from a limit in `delivery-estimator.md`.
- **Symptom.** A source sent one decline every 4 hours, on 8 partitions in turn. The paused partition had none of the 7 past ones, so the frontier passed it by 34 hours.
- **Cause.** Events other than fraud held a frontier only through the partition that had sent them, however few they were.
- **Fix.** While they are too few for a bound, each counts for every partition of its source.
- **Rejected.** Applying their bound from the start, as the report suggests, would let one reversal in any source make every paused partition hold every window, against rule 9.
- **Not covered.** An attack that begins on a paused partition. The cluster sees the same data with and without it, and rule 8 excludes it. `completeness_threshold: 1` waits for watermarks.
- **Test.** `DeliveryPlannerTest.waitsForAnyPartitionOfASourceWithTooFewDeclinesToShowTheirPartitions`, which failed before the fix.
- **Cost.** With under 266 such events, a paused partition holds a window from the first one of its source that could be missing.
