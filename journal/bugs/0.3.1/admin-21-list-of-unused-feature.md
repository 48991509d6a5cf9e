# admin-21: a LightGBM list of strings was bound to the wrong feature

- **Found by** an independent tester, which is a model.
- **Symptom.** An imported model gave 0.016 where LightGBM gives 0.64.
- **Cause.** Lists of strings were left to the type check, which covers only the features that a tree uses.
- **Fix.** That of [learning-1b](learning-1b-ambiguous-lists.md), which covers every feature.
- **Test.** `ImportedCategoriesTest.refusesAListOfStringsThatMayBelongToAnUnusedFeature`.
- **Cost.** A file can be ambiguous until the cluster has its unused features.
