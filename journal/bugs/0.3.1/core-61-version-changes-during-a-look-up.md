# core-61: an old retry changed if a version took effect during its look-up

- **Found by** an independent tester, which is a model.
- **Symptom.** Without a fault, 17 of 9,669 quick retries of old payments got another version, and were logged again.
- **Cause.** A look-up skips its flush if the newest version would reproduce any record that is not joined yet. After a miss, the scorer read the newest version again.
- **Fix.** Such a look-up names the version and schema that it relied on. If either has changed when it ends, the requests without a match are looked up again, after a flush.
- **Test.** `VersionChangeRetryTest`, which failed before.
- **Cost.** One more look-up for the old requests that are in progress at a change.
