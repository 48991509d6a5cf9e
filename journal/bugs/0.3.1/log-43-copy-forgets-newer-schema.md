# log-43: a recovered copy had records of a schema that it had discarded

- **Found by** an independent tester of the fix of [admin-27](admin-27-copy-beside-a-newer-node.md), which is a model.
- **Symptom.** Those records got 503 and stopped every trainer. After another feature was added, they showed their value under its name.
- **Cause.** The copy had logged them with a newer node's schema, and features are stored by position.
- **Fix.** The copy's first term stores that schema, if it has more features.
- **Wrong at first.** It knew only the schema that its own node had stored ([copies-45](copies-45-only-scorers-had-the-schema.md)).
- **Test.** `LaterSchemaTest`, which fails without the fix. The tester's script passes.
- **Cost.** None outside a recovery.
