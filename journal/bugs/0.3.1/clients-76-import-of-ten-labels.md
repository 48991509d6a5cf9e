# clients-76: after the import of 10 labels among 2,900, a paused partition holds a window

- **Found by:** an independent tester, which is a model.
- **How it showed:** That partition had 0.3% of the fraud. It is what remains of clients-52.
- **Cause:** The controller knows an import's size, but not its payments' times. So each cohort must be able to afford all of it.
- **Fix:** An imported label counts for every partition, and so does the history of earlier releases: see [source-facts.md](../../decisions/source-facts.md#labels-without-a-partition).
- **Test:** `DeliveryPlannerTest.passesAPausedFeedAfterASmallImportThatIsSpreadOverTheHistory`.
