# clients-55: a rebuilt history forgot the imports of 0.3.0

- **Found by:** an independent tester, which is a model.
- **How it showed:** After the saved history was unreadable for 45 s, 60 of 120 frauds got label 0.
- **Cause:** Since clients-48, only that file showed that the cluster may have unreported imports.
- **Fix:** A rebuilt history infers them.
- **Test:** `DeliveryPlannerTest.findsTheImportedLabelsInARebuiltHistory`. Only the tester's script covers the failed read.
- **Cost:** A rebuilt history has clients-48.
