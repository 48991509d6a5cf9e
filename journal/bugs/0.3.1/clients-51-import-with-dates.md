# clients-51: an import whose label times were dates hid a paused partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** 645 of 1,290 frauds got label 0, with a stated completeness of 0.987.
- **Cause:** The fix of clients-44 compared the import's latest label time with event times, and a date precedes that day's payments.
- **Fix:** The import ends two days after its latest label time, or at the present.
- **Test:** `ImportedSharesTest`.
- **Cost:** Up to two more days of history do not show the shares.
