# tools-4: two resends in one cut revise an example that has not changed (open)

- **Found by** a model tester, with numbered sends over gRPC. [record-1](record-1-example-has-another-reply.md)'s fix caused it, and that bug was worse.
- **Symptom.** An emitted example carries send 0. Sends 1 and 2 arrive in one later cut, and only send 1 differs. The example gets a revision with equal content. Its record and label are right.
- **Cause.** Each send is compared with the record that is carried at that moment. A revision follows from which stored record a cut ends with, not from its content.
- **Not fixed.** The join would need a new kind of delta that returns to an earlier record, or would have to read both records whenever it counts revisions. Neither was built.
- **Test.** `ResendTest.sendsOfOneCutThatEndWithTheCarriedContentReviseNothing`, expected to fail.
