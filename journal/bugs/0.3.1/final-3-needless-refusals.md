# final-3: needless refusals after the fixes of clients-83 and clients-85

- **Found by:** an independent tester, which is a model.
- **How it showed:** In one run, an intact partition stopped the connector for messages that it had read, accepted rejections held the source again, and an import with `channel`, `Channel` and a retired `CHANNEL` was refused.
- **Cause:** Every partition was read again after a truncation, and that retired feature matches two columns.
- **Fix:** A partition whose position has a leader epoch is not read again, since that exposes its own truncation. A retired feature that matches two columns is left out: no import could have read it from that file.
- **Test:** `KafkaConnectorTest.detectsATruncationByTheLeaderEpochThatTheClusterHas`, `ImportPaymentsTest.aRetiredFeatureThatMatchesTwoColumnsIsLeftOut`.
- **Cost:** After a reset, each further truncated partition may stop the connector once.
