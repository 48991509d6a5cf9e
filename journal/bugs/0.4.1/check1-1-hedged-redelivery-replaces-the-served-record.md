# check1-1: a hedged redelivery replaced the served record

- **Found by** a model that tested the first fix of [record-1](record-1-example-has-another-reply.md), which caused it. It was never released.
- **Symptom.** Payments were submitted again with the same `attempt`, as after a redelivery. If the Java client hedged that call, its record replaced the one that the caller had used: 73 to 389 of 600 examples.
- **Cause.** The join compared resend numbers whenever attempt and event time were equal, also between two calls.
- **Fix.** A random `call_tag` in every send. A resend outranks only records with its tag.
- **Test.** `ResendTest.examplesCarryTheLastSendOfTheFirstCallAndEqualSendsChangeNothing`. The tester's case then changed 0 of 600 examples.
- **Cost.** The tag is among the 4 bytes that [record-1](record-1-example-has-another-reply.md) adds to each record of the Java client.
