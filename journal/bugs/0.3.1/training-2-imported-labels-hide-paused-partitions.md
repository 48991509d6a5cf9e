# training-2 = connectors-1: after an import, a paused partition held no frontier

- **Found by** two independent testers, which are models.
- **Symptom.** After `payments import`, a partition that carried half the fraud paused. Manifests stated a completeness of 0.998 with 56 of 121 frauds, and the model was skewed.
- **Cause.** Imports and `replay` send every label to one partition. `DeliveryEstimate` took that for the partitions' true shares.
- **Fix.** `FeedStarts` records when each feed began to deliver. Labels from before a source's second feed began count for every partition of the source. The frontier is the higher
  of that estimate over the whole history, and the estimate by partition over the later cohorts. A history that 0.3.0 saved gets its starts from its cohorts, so clusters
  that have already imported become right too.
- **Rejected, without building them.** Spreading imported labels evenly is wrong for a hot partition, and does nothing for existing clusters. A mark on imported labels needs a new
  log format, and has the same gap. Distrusting every cohort whose labels are on one partition would make a partition with a tiny share hold all windows permanently.
- **Test.** `DeliveryPlannerTest`: `waitsForAnyPartitionOfASourceWhoseHistoryWasImportedIntoOne`, `doesNotLetImportedLabelsDiluteTheShareOfAPartition`,
  `doesNotTakeABackDatedLabelForTheEndOfTheImport` and `findsTheImportedLabelsInAHistoryOfRelease030`. Each failed before the fix.
- **Cost.** Until a window has enough history after the import, a paused partition holds it as its whole source would. The saved history has one more field.
