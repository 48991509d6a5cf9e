# clients-62: `replay` trained on declined payments as legitimate

- **Found by:** an independent tester, which is a model.
- **How it showed:** A country whose approved payments were all fraud scored 0.106, and its declined rows counted as negatives in the reported quality.
- **Cause:** The file's label was reduced to fraud or not.
- **Fix:** A decline is sent with the shortest delay of the file's fraud labels, which the source's `min_delay` allows. It is not measured, and the output says `declined`.
- **Test:** `LoadCommandsTest.replayNeitherTrainsOnNorMeasuresDeclinedPayments`.
- **Cost:** None.
