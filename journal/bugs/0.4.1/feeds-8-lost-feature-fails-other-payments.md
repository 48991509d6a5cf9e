# feeds-8: one payment with an unknown feature failed the others of its batch

- **Found by** a model that tested 0.4.0. A restore lost a feature that one payment in ten set. For 8 s, until the Java client dropped the feature, about 2,500 other payments got `INVALID_ARGUMENT`.
- **Cause.** An unknown column refused the whole batch, and the client batches unrelated payments.
- **Fix.** The scorer refuses only the rows that have a value in that column. If all or none have one, it refuses the batch as before. So does a scorer whose schema may be outdated, since the client retries then.
- **Rejected, by reasoning.** Splitting the batch in the client: it would not help the released one.
- **Test.** `GrpcApiTest.anUnknownFeatureRefusesOnlyTheRowsThatHaveIt`, with every bitmap of three rows.
- **Cost.** One check of an empty list for each row.
