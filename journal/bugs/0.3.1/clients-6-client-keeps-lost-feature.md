# clients-6: after a restore, the Java client kept a lost feature

- **Found by** an independent tester, which is a model.
- **Symptom.** One request set a feature that was added after the backup, and the other 199 of its batch failed with `INVALID_ARGUMENT`.
- **Cause.** The client ignored every shorter feature list, as that of a stale scorer. It also encoded a batch by its widest request's schema, which is wrong once features are added again in another order.
- **Fix.** It takes a list that differs at once, and a shorter one after four consecutive discoveries. Requests from before and after such a change do not share a batch.
- **Cached indexes.** The first fix took the cluster's positions, so a cached index could name another feature. The wire has names, so the client now assigns indexes itself and never reuses one. Setting a lost feature throws.
- **Not covered.** Requests that were created before the change still fail together.
- **Test.** `JavaClientTest.followsASchemaThatARestoreHasShortened` and `aCachedIndexNamesTheSameFeatureAfterARestore`.
- **Cost.** It caused clients-24.
