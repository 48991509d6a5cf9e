# candidates-1: an honest model that reads merchant features was refused after an import of history (partly open)

- **Known** from the models that built the candidates. On three nodes, such a model got 409 with "the fraud is 7.81 times what its scores predict".
- **Cause.** Imported payments have no merchant features, and the check scored them so.
- **Fix.** The check fills them in from the learner's tables, with which the model would serve. On that cluster it is now accepted, and an inverted and a class-weighted one are still refused.
- **Open (candidates-1b).** The report still rescores only the logged features, as rule 17 says: a later table has a payment's own label, which would flatter the model. Before the learner's first candidate there is no table.
- **Tests.** `QualityReaderTest.aReviewScoresThePaymentsThatLackMerchantFeaturesWithTheModelsTables`, and `CandidateTest` for the tables.
- **Cost.** The check loads those tables. If most payments lack the features, it does not compare average precision with the served scores, since the tables are too new for them.
