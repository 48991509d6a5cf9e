# status-13: the model page showed stale figures as current

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** It read the status once, and ignored `stale`.
- **Fix.** It polls the status as the status page does, and shows a banner without a controller or an answer.
- **Test.** `StatusPageTest.modelPageSaysThatItsStatusIsStale` and `modelPageSaysThatItsScorerHasStoppedAnswering`.
- **Cost.** None for scoring, and no format changed.
