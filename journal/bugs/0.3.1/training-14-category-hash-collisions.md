# training-14: 32-bit hashes confused or refused an imported model's categories

- **Found by** an independent tester, which is a model.
- **Symptom.** The unknown `merchant-16187` scored 0.799 as `merchant-12186` does, and a model with 20,000 categories got a 400.
- **Cause.** A category's identity was the learner's 32-bit key.
- **Fix.** Imported models use the input kind `IMPORTED_FEATURE`, whose key has 64 bits. Earlier versions keep their scores.
- **Test.** `ImportedCategoriesTest.separatesCategoriesWithEqualShortHashes`.
- **Cost.** A model that 0.3.0 imported must be imported again to get the fix, and 0.3.0 cannot load a new import.
