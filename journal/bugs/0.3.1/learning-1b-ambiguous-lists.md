# learning-1b: an ambiguous LightGBM list of 0 to n, or one beside a flag, was accepted

- **Found by** an independent tester, which is a model.
- **Symptom.** Scores differed from LightGBM's by up to 0.029.
- **Cause.** The parser compared each list with every feature, whatever their order. That refused common correct models, so it had exemptions.
- **Fix.** `CategoryAssignment` considers every order-preserving assignment of the lists that fits the features' ranges and types. A file is refused if one changes a feature that a tree uses. No exemption remains.
- **Test.** `ImportedCategoriesTest.refusesEveryAmbiguousList`.
- **Cost.** Correct models whose files equal a wrong one's are refused: a `category` column of numbers next to a numeric flag or a small count.
