# v7-3: a second rollback of a pinned imported model published nothing

- **Found by** a model that tested this release; 0.4.0 has it too. After `rollback V` and `resume`, the pinned model got merchant tables with false labels. Another `rollback V` reported success, and they kept serving.
- **Cause.** A version with new tables keeps the note `rollback_of`, which was all that the command compared to detect its own repetition.
- **Fix.** It compares the tables too.
- **Test.** `DeclineRateTest.aSecondRollbackRestoresTheMerchantTablesOfAPinnedModel`.
- **Cost.** None.
