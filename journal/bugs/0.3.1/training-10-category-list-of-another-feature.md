# training-10: a LightGBM category list was bound to the wrong feature

- **Found by** an independent tester, which is a model.
- **Symptom.** With an ordered pandas category and an integer `categorical_feature`, 180 of 200 scores differed from LightGBM's.
- **Cause.** The file lists the values of pandas' category columns without their names. The parser paired them with the categorical features whenever the counts were equal.
- **Fix.** A file is refused if a feature has a code beyond its list, or if a numerical feature has exactly the range of a numeric list's codes.
- **Not covered.** An ordered numeric column whose first or last category is unused, beside an integer feature whose codes all fit that list. [learning-1](learning-1-unused-category.md) fixes that.
- **Test.** `ImportedCategoriesTest.refusesAListThatMayBelongToAnOrderedColumn`.
- **Cost.** A correct model is refused if it is ambiguous in that way. The error names two ways to train it.
