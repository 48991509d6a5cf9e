# review-2: cuts stopped after 2^31 of them

- **Found by** a review by a model, and shown by advancing the counter in a stopped database.
- **Symptom.** Every server's digest mismatched on each further cut, and the coordinators took their databases for damaged.
- **Cause.** All keys have one parent znode. ZooKeeper's leader lets its 32-bit `cversion` overflow and computes the digest with it, but `DataTree.createNode` applies only a greater value.
- **Fix.** `WrappingDataTree` applies the step from the highest value to the lowest. The check at a server's start uses the same tree.
- **Rejected, by reasoning.** Recreating the parent needs one transaction of up to 32 MiB. Reusing keys for cuts changes the stored layout, and leaves the creations that check a key's absence.
- **Test.** `CheckedDatabaseTest`. It also fails if a later ZooKeeper stops caching a znode's digest, on which the fix relies.
- **Cost.** None.
