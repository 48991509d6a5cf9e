# check4-2: withdrawing a false `declined` restored the legitimate payments, but not the frauds

- **Found by** a model that tested the fix of workflow-2 before its release. 80% of a segment was wrongly `declined`, a source of higher precedence reported its frauds, and the declines were withdrawn after the longest window. The score fell from 0.2 to 0.045.
- **Cause.** A withdrawal under an overriding label changes no example. The changelog had no revision for it, and `TrainingCursor` compared the outcomes before it had removed the weights. A late `declined` under another label was lost in the same way.
- **Fix.** Each label of a prediction that is or was stopped is a possible revision in the changelog, and the cursor compares the weights too. The cut's protocol version decides the first part, so a changelog does not depend on the release that applies the cut.
- **Test.** `PartitionStorePropertyTest`, whose reference join had the same order of steps. `StoreFixture` now makes cuts of the current protocol version.
- **Cost.** Each label event resolves `declined` up to twice, which was not measured. Before `upgrade finalize` the learner may still miss such a change, and a round that has one may not reproduce.
