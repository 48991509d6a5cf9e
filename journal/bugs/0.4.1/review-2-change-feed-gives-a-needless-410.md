# review-2: the change feed answers 410 although nothing was missed (open)

- **Found by** a model that counted the 410s in `PartitionStorePropertyTest`. Of 763, 657 missed an overdue example, 96 missed only other expired examples, and 10 missed none. It was not run on real processes. Nothing is lost, since `after_cut=0` gives all that is retained.
- **Cause.** The fix of [D4](D4-change-feed-skips-expired-examples.md) stores only the last overdue cut. For a read from before it, `ExampleChangeCursor.checkOverdueExamplesAreKept` asks whether a frontier passed an expired event time, even if the read ends before that cut and no prediction had such a time.
- **Tried.** Nothing. The rows are deleted by then, so an exact answer needs more state, such as a list of the overdue cuts.
- **Test.** `OverdueCutTest.aCutWithoutExamplesIsReadableBeforeAnOverdueCut` is expected to fail, and its control passes.
