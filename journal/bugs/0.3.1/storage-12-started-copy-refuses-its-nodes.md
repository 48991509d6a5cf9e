# storage-12: a copy that had started once refused its own joiners

- **Found by:** an independent tester, which is a model.
- **How it showed:** Joiners that were replaced after the copy exited with 78, so `backup` failed, and `declare-data-lost` gave up intact partitions.
- **Cause:** The first start saved the identity directory's removed nodes into the copy.
- **Fix:** With an emptied position, the data directory's removed nodes are ignored too. The copy's controller publishes its own list.
- **Test:** `AgentStorageTest.aCopyWithAnEmptiedPositionKeepsTheTokensAndAcceptsItsFormerNodes`.
- **Cost:** None.
