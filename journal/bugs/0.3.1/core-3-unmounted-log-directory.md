# core-3: an empty data directory let the log be refilled on the wrong device

- **Found by** an independent tester, which is a model.
- **Symptom.** With an emptied data directory and an unmounted `--log-dir`, the node started and wrote its log below the mount point.
- **Cause.** Only the data directory had the `separate-log` marker.
- **Fix.** The identity directory has it too, and an empty data directory gets it back from there. The remedies are unchanged.
- **Left.** A new machine, with a fresh identity and an empty data directory, has no marker.
- **Test.** `DataDirectoryTest.refusesAMissingMountOrOptionBesideAnEmptyDataDirectory`.
- **Cost.** A node that has lost both its devices needs one more step: deleting `DATA/separate-log`.
