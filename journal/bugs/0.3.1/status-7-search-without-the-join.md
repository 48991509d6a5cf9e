# status-7: a search without a joiner said "signal timed out"

- **Found by** an independent tester, which is a model.
- **Symptom.** The page showed the browser's error.
- **Cause.** A read waits for the join for longer than the page waits for it.
- **Fix.** The page names the join when a search times out.
- **Test.** `StatusPageTest.namesTheJoinWhenASearchTimesOut`.
- **Cost.** None.
