# A status had the counts of a later cut

- **Found by:** two independent testers, which are models.
- **How it showed:** Two statuses with the same `cut` had different `held_label_count`.
- **Cause:** `StatusService` waited for counts of at least its cut, and kept the earlier cut.
- **Fix:** It reports the cut that the counts belong to. A status without a controller still has its cached counts.
- **Test:** `StatusCountsTest`.
- **Cost:** None.
