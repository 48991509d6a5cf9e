# connectors-6: an unused time zone column was ignored

- **Found by:** an independent tester, which is a model.
- **How it showed:** Times were stored 7 or 9 hours wrong.
- **Cause:** The check saw only the first rows, one time format and some column names.
- **Fix:** It runs on every parsed row, and knows compact times, `zone` and `eventTimeZone`. Spreadsheet times, a time of day before its date, and INT96 were not changed.
- **Test:** `LabelFileTest.refusesAnUnusedTimeZoneColumn`. The tester's script passes.
- **Cost:** A pass over the column names for each row whose time does not end in `Z`. It was not measured.
