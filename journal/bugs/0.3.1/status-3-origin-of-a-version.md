# status-3: the page called imported and pinned versions "trained"

- **Found by** an independent tester, which is a model.
- **Symptom.** An import on 0 examples had the origin "trained".
- **Cause.** The page read only the note `rollback_of`.
- **Fix.** It shows the three notes that `models list` prints.
- **Test.** `StatusPageTest.showsTheOriginOfAPinnedImport`.
- **Cost.** None.
