# calendar-5: the first live days after an import looked like a surge

- **Found by** `CalendarRun`.
- **Symptom.** With a strong feature and steady fraud, the ratio rose to 1.32 in the first week (`606:HISTORY,FEATURE_RETIRED`).
- **Cause.** Live rows are sampled by their served scores, and imported ones are not. Far from a node's optimum, the same effect gives rows with other sampling odds other Newton steps.
  So the first trees split the risky node on time or a derived feature, and no later tree found the error significant.
- **Fix.** A node below the root takes no such split while its own step exceeds 0.5. Five runs that had peaked at 1.07 to 1.32 then peaked at 0.97 to 1.10.
- **Test.** `CalendarTrafficTest.theFirstLiveDaysAfterAnImportDoNotLookLikeASurge`.
- **Cost.** A real change in a risky segment is fitted a few trees later.
