# ci-1: a producer's first messages never reached a new partition

- **Found by:** CI, where `KafkaConnectorTest.convertsEventsByAMappingAndResolvesTheirAliases` once had its watermark and none of its labels.
- **Cause:** Inferred, and not reproduced. That test runs first, just after its topic is created. A broker that has not opened a partition refuses an idempotent producer's first request, accepts its second, and then
  refuses the first for good as out of order (KAFKA-15591). The connector writes to its new topic of rejected messages in the same way, and would wait for 24 days.
- **Fix:** Both producers keep one request in flight.
- **Test:** `KafkaConnectorTest.keepsOneWriteOfRejectedMessagesInFlight` checks the setting, not the race.
- **Cost:** Rejected messages are not pipelined.
