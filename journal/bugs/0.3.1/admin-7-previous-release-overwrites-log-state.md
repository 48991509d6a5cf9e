# admin-7: release 0.3.0 opened the directories of 0.3.1

- **Found by** an independent tester, which is a model.
- **Symptom.** After a return to 0.3.0 and a second upgrade, every log replica was suspect until `declare-data-lost`.
- **Cause.** 0.3.0 took the new format of `log/state` for damage, and overwrote it. Nothing made it refuse the directory.
- **Fix.** Once the coordinators have accepted the node, its owner files name it as "n1 (release 0.3.1 or later)". Earlier releases refuse that as another node's directory, before they touch it.
  An owner file or a `log/state` that is intact and has a later version now stops the node.
- **Rejected.** A new version of the owner file: 0.3.0 takes that for damage too. Marking at the claim: a node that is refused for its release must be able to return to 0.3.0.
- **Left.** The other files still take a later version for damage, behind the owner file. On a full disk the mark waits for the next start.
- **Tests.** `DataDirectoryTest.marksItsDirectoriesSoThatNoEarlierReleaseOpensThem` and `refusesTheDirectoryOfALaterRelease`; `DiskLossTest.doesNotTakeTheStateOfALaterReleaseForDamage`.
- **Cost.** One write at the first start of this release.
