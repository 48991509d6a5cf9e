# operator-11: a restored node trusted the old cluster's position files

- **Found by:** an independent tester, which is a model.
- **How it showed:** A restore onto a surviving machine never formed, or stopped at its next restart.
- **Cause:** The position files name no cluster.
- **Fix:** Before its download, a restored node exits if it finds such files, and names them. A second `init` onto an old identity directory is not checked.
- **Test:** `BackupFilesTest.aRestoredNodeRefusesThePositionOfTheOldCluster`. The tester's script passes for a coordinator.
- **Cost:** The operator deletes the files.
