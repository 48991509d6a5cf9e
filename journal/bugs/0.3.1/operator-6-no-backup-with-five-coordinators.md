# operator-6: five coordinators allowed no backup during a zone outage

- **Found by:** an independent tester, which is a model.
- **How it showed:** `backup` failed with "cannot list the archive".
- **Cause:** `ArchiveListing` allowed one failed coordinator, although a write reaches two zones.
- **Fix:** It allows one failed zone.
- **Test:** `ArchiveListingTest`.
- **Cost:** None.
