# public-7: a local time in a clock change was guessed

- **Found by** a model tester. With `--time-zone America/New_York`, 01:10 after the change of 2026-11-01 was stored an hour early, and the nonexistent 02:30 of 2026-03-08 became 03:30.
- **Cause.** `atZone` chooses an offset silently.
- **Fix.** Such a time is an error that names its line and both offsets, in text and in Parquet. A date is the start of its day, even where a change repeats or skips midnight.
- **Rejected.** Inferring the offset from neighbouring rows: they may be in any order.
- **Test.** `CellParsersTest.aLocalTimeIsExactOrRefusedAndEveryDateIsRead` reads each half hour of a year in three zones.
- **Cost.** A file of local times with a row in that hour needs offsets for those rows.
