# admin-62: a lost cold object was given up in one half of a split

- **Found by** an independent tester, which is a model, on a running cluster.
- **Symptom.** After `declare-data-lost`, the status was clean, but every backup failed, and the next label of a lost row in the upper half stopped the join again.
- **Cause.** Both halves name their parent's objects, but only the lower one listed them. The controller gave a key up only for the partitions of the joiner that had reported it.
- **Fix.** The controller gives a key up in every partition of the upload's range. An upper half also lists the uploads of the ancestors whose files it names.
- **Test.** `ColdStorageTest.declaringDataLostGivesUpAnObjectInBothHalvesOfASplit` and `theUpperHalfOfASplitReportsALostObjectOfItsParent`, which failed before the fix.
- **Cost.** A further listing for each such ancestor. A half that no longer names the object is listed among the losses too, and reopens once.
