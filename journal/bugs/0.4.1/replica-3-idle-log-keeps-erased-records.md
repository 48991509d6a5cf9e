# replica-3, replica-8: an idle log kept erased and expired records

- **Found by** a model that tested 0.4.0. A replica group filled a log file and then got no writes. About 1,000 erased values were still in one `.wal` file of each member after 496 s, with a deadline of 150 s.
- **Cause.** A filled file is recycled with its content. The active file and the free ones have an age limit, but not the preallocated one, and an idle log never took it.
- **Fix.** An old active file is also replaced if the next one is recycled. That one is then replaced for its age in turn, and deleted.
- **Rejected, by reasoning.** Filling a recycled file with zeros: it doubles the log's writes, which recycling exists to avoid.
- **Test.** `WalDirectoryTest.anIdleLogKeepsNoTruncatedRecords`, for 0.5 to 20 files of data.
- **Cost.** A log that falls idle creates a few more small files.
