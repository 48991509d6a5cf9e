# public-2: a slice of an XGBoost 3.2 model was served with wrong scores

- **Found by** a model that tried public bug reports on 0.4.0. Five values of an integer `category` column all scored 0.342, instead of 0.019 to 0.327.
- **Cause.** XGBoost 3.2 drops the category values from `booster[:N]`, which the import itself advised. Raw values were then read as codes.
- **Fix.** A file of 3.1 to 3.4.1 with a feature of type `c` and no category values is refused. Both messages advise training for exactly N rounds.
- **Rejected, by reasoning.** An option that selects the rounds would be a new feature, and would not detect the slice.
- **Test.** `ImportedModelTest.refusesAnXgboostSliceThatHasLostItsCategories`.
- **Cost.** A model of those releases that was trained on plain codes with `feature_types` is refused too, and must use `category` columns. A damaged slice that a later release saved again cannot be detected.
