# clients-52: the import of one label lets a paused partition hold a window

- **Found by:** an independent tester, which is a model.
- **How it showed:** The frontier stayed 9 days behind, for a partition with 0.2% of the fraud. On 0.3.0 it advanced.
- **Cause:** The fix of clients-44 discards the shares of all earlier history, whatever the import's size.
- **Fix:** Open, and not tried. The controller would have to keep each import's label count, and compare it with the live labels. The fix of clients-44 stays, since that bug gave wrong examples, and this one delays them.
- **Test:** `DeliveryPlannerTest.passesAPausedFeedWithASmallShareAfterTheImportOfOneLabel`, expected to fail.
- **Cost:** None.
