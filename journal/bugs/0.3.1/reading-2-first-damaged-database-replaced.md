# reading-2: a second repair deleted the first ZooKeeper database that was set aside

- **Found by** a model, by reading.
- **Symptom.** `damaged/` was replaced by a database that had itself come from the peers, so the only independent copy was gone.
- **Fix.** The first is renamed to `damaged-first/`, and kept. Keeping all would fill a disk that keeps failing.
- **Test.** `ZooKeeperServiceTest.keepsTheFirstDatabaseThatWasSetAside`.
- **Cost.** The space of one more database.
