# log-71b: a copy with an empty archive needs every coordinator for its backup

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

- **Found by:** an independent tester, which is a model, in one run. The simulator repeats it.
- **How it showed:** `backup` failed with "cannot list the archive on node n1: it may have lost files".
- **Cause:** The runbook deletes `archive-position`. An empty archive without that file looks like a wiped one, and stays suspect until both peers have refilled it.
- **Fix:** None was tried. Starting the missing coordinator with an empty data directory ends it.
- **Test:** `ArchiveNodeTest.aCopyWithAnEmptyArchiveIsListedWithoutItsThirdCoordinator`, expected to fail.
