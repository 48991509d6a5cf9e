# log-42: the recovery dropped what a copy had logged in a newer group

- **Found by** an independent tester of the fix of [admin-27](admin-27-copy-beside-a-newer-node.md), which is a model.
- **Symptom.** 12 of 20 payments that the copy had acknowledged got 404 after the restore.
- **Cause.** The copy wrote to a newer node's groups. The recovery discarded those, so no poll asked for their streams.
- **Fix.** The copy's first term adds them to the groups of its metadata.
- **Wrong at first.** It knew only the groups that its own node had stored ([copies-45](copies-45-only-scorers-had-the-schema.md)).
- **Test.** `CollectorTest.aCopyJoinsWhatItLoggedInTheGroupOfANewerNode`, which fails without the fix. The tester's script passes.
- **Cost.** None outside a recovery.
