# leads-1: `PaymentBatchWriter` turned a lone surrogate into `?`

- **Found by** a model that read the Java client. Two ids that differ only there became one.
- **Cause.** `String.getBytes` replaces it, and only `ScoreRequest` checked.
- **Fix.** Both use `Utf8.encodeText`, which refuses it. The commands and connectors already check each id and string. Protobuf's own setters, as of a `Label`, still replace it.
- **Test.** `JavaClientTest.aBatchRefusesAnIdWithALoneSurrogate`.
- **Cost.** One more pass over each id; not timed.
