# clients-45: a second import let a frontier pass a paused partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** 120 of 240 frauds got label 0, with a stated completeness of 0.99.
- **Cause:** The first import's current watermark started every feed, so the second one's labels counted as partition 0's true share.
- **Fix:** That of clients-44.
- **Test:** `ImportedSharesTest`.
- **Cost:** That of clients-44.
