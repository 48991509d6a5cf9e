# log-7: read errors made every replica delete acknowledged records

- **Found by** an independent tester, which is a model.
- **Symptom.** A retired group held 200 records that the join had not checkpointed. After 50 s of read errors, all three scorers had deleted their intact file.
- **Cause.** A damaged file was kept only while the replica was catching up as a member of an open group. A replica never catches up in a retired group, or as a spare.
- **Fix.** The file also stays until a poll, at least as new as the replica's groups, shows that the replica holds every covered offset of every group that it holds.
- **The same kind, by reading and without tests of their own.** A scan that found less damage than the previous one could drop index entries without making the replica suspect.
  The saved listing counted a file in preparation as truncated, so an older disk could pass as current. Both are fixed.
- **Rejected.** Keeping the file while any retired group exists: such a group stays while a member is down, which would delay erasure.
- **Test.** `DiskErrorTest.keepsUnreadableFilesOfARetiredGroup`. Its case without restarts failed before the fix.
- **Cost.** `log.poll` has one more field. A damaged file stays while there is no controller.
