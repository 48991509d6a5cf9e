# workflow-5: no form of an int64 category of LightGBM could be imported

- **Found by** a model that followed the docs of 0.4.0. The columns were a string category, an `int64` category and a small count. Each refusal advised a refused form.
- **Cause.** The file lists the values of `category` columns without their names, and the import required one list for each categorical feature.
- **Fix.** With fewer lists, they belong to the string features, and the other categorical features are plain integers. `CategoryAssignment` still checks that no other assignment fits. Every refusal advises that form.
- **Kept.** An `int64` column of dtype `category` before a small count is still refused. The same file results from plain codes and an ordered count, so accepting it would be a guess.
- **Test.** `ImportedCategoriesTest.acceptsTheAdvisedFormOfAnIntegerCategoryBetweenAStringCategoryAndACount`. It replaces a test that expected that guess.
- **Cost.** None.
