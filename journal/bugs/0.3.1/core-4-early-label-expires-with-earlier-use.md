# core-4: an early label expired with the earlier use of its id

- **Found by:** an independent tester, which is a model.
- **How it showed:** A label of an id's second payment arrived while the first was live, and the second was logged after the first had expired. It had label 0 in every window.
- **Cause:** The event was stored with the first prediction alone, and a new use took events only from mutable ones. The tests' reference join had the same mistake.
- **Fix:** `LateLabels` keeps a copy of each matched event that a later use could own, until a retention after its own time. A new use reads it only if the index of movable labels matches and it has no earlier mutable use. Keeping the expired row's annotations was rejected: only the erased row could confirm its id.
- **Test:** `ExpiryBoundaryTest.anEarlyLabelOutlivesTheEarlierUseThatItWasMatchedTo`, and `PartitionStorePropertyTest` with the corrected reference. The tester's script passes.
- **Cost:** One more table write of about 25 bytes for each label that is dated after its payment's dedupe window; that is 0.07 bytes for each prediction of `bin/benchmark store`. A new kind of file, `late`, in format version 7 of the manifest. Events that were matched before the upgrade have no copy.
