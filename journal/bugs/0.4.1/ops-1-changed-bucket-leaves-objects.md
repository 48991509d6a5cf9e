# ops-1: a corrected `cold-storage enable` left payments under the first URL

- **Found by** a model tester, who changed the prefix after the first uploads and before a checkpoint had committed them.
- **Symptom.** 11 and 14 objects had an erased card's id after the deadline, and the status named nothing.
- **Cause.** A change is refused only while a committed checkpoint names a cold file, and the collector listed only the current location.
- **Fix.** The controller commits the former locations with the settings, and each joiner runs a `ColdCollector` for each. That also covers expired objects and those of an emptied partition.
- **Rejected, by reasoning.** Refusing the change if the location has objects would race with uploads in progress, and cannot decide for a bucket that does not answer, which is when a change is needed.
  Deleting everything there would destroy live files if only the region or endpoint was another name of the same bucket.
- **Test.** `ColdStorageTest.aCorrectedLocationKeepsOnlyTheCommittedUploads`, with another prefix and with another name of the same one.
- **Cost and limits.** Former locations are listed in every period, for good. One that cannot be listed is not reported, since it may never have existed. Locations that were changed under 0.4.0 are unknown.
  The key `join.former-cold-storage` and `Partitions.formerSettings` are new, and 0.4.0 ignores both.
