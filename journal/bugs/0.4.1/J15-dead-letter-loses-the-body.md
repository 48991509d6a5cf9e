# J15: the dead-letter topic lost a message's body after any failed write

- **Found by** a model that read the code of 0.4.0.
- **Cause.** Every failure of the copy, such as a timeout or a missing ACL, was followed by the record with the headers alone. If the topic had recovered by then, it stored that one.
- **Fix.** Only a failure that the record itself causes, by its size or as an invalid record, leads to the next form. Any other repeats the whole copy. A compacted topic refuses a record without a key, so such a message is next sent with its body, under its origin as the key.
- **Test.** `DeadLetterTopicTest`, with seeded failures.
- **Cost.** None.
