# status-18: a five-digit year gave "This scorer does not answer"

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** The date's exception reached the handler of the status call.
- **Fix.** Times are checked first, and the message names the field.
- **Test.** `StatusPageTest.modelPageDoesNotAttributeAnInvalidDateToTheScorer`.
- **Cost.** None for scoring, and no format changed.
