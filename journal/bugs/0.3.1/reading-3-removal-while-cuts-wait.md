# reading-3: a draining scorer could be removed at once while cuts waited for the archive

- **Found by** an independent tester, a model, as a lead; the test below reproduced it.
- **Symptom.** `nodes remove` would accept a scorer that had handed over none of its log. Two such removals could lose acknowledged records.
- **Cause.** Only a round of the cut loop listed a draining scorer as required, and no round runs while the metadata holds the maximum of cuts.
- **Fix.** A draining scorer is required until a round has assessed it.
- **Test.** `CollectorTest.requiresAScorerThatIsDrainedWhileNoRoundRuns`, which failed before the fix.
- **Cost.** None.
