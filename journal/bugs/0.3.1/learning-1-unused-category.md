# learning-1: a LightGBM category list with an unused value was bound to the wrong feature

- **Found by** an independent tester, which is a model. It is the case that [training-10](training-10-category-list-of-another-feature.md) left open.
- **Symptom.** With an ordered pandas category whose last value had no row, 200 of 200 scores differed from LightGBM's.
- **Cause.** The parser took a list for ambiguous only if a numerical feature had exactly the range of its codes.
- **Fix.** Any integer range within the codes, or no range, makes it ambiguous. A feature that is `bool` in the schema is exempt. The tester's model is now refused.
- **Failed attempt.** That alone refused the correct model of `ModelsCommandTest`, whose flag is sent as a number. So the range 0 to 1 is exempt too, if the list is longer and its owner uses its last code.
- **Left open** were the cases of [learning-1b](learning-1b-ambiguous-lists.md), whose fix replaces this one.
- **Test.** `ImportedCategoriesTest.refusesAListThatFitsAnOrderedColumnWithUnusedCategories`.
- **Cost.** More correct models are refused: those with a pandas category of numbers beside a small count or a constant feature. Their files equal a wrong model's. The error names two ways to train them.
