# connectors-13: a connector that started during an outage exited (also K39a)

- **Found by:** an independent tester, which is a model.
- **How it showed:** Exit code 1 with the cluster down, or with the brokers down.
- **Cause:** The calls before the poll loop were made once.
- **Fix:** They are repeated.
- **Test:** `KafkaConnectorTest.waitsForAClusterThatIsDownAtItsStart`. For the brokers, whose first call takes a minute to fail, only the tester's script.
- **Cost:** With a wrong address the connector logs and retries, and does not exit.
