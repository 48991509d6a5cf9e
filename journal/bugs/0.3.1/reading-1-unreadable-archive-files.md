# reading-1: the archive took unreadable files for absent ones

- **Found by** an independent tester, a model, as two leads; the tests below reproduced them.
- **Symptom.** After a start during read errors on every coordinator, a deleted file was "unavailable" for good, and not "expired". A file that was unreadable when its bound rose stayed on disk until a restart.
- **Cause.** `loadDeletionBounds` treated a failed read as damage, and the deletion walked only the index, which omits unreadable files.
- **Fix.** The bounds are read up to 20 times before they count as damaged, and a raised bound also deletes unreadable files.
- **Tests.** `ArchiveNodeTest.doesNotTakeUnreadableDeletionBoundsForAbsentOnes` and `deletesAFileThatIsUnreadableWhenItsBoundRises`, which failed before the fix.
- **Cost.** An archive whose bounds cannot be read starts 10 s later.
