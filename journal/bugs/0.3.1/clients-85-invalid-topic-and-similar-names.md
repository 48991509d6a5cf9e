# clients-85: an invalid topic name held its source, and a repeated import dropped a value

- **Found by:** an independent tester, which is a model.
- **How it showed:** `--topic first,second` held the watermarks until it was retired. With the features `channel` and `Channel`, an import after the retirement of one logged each payment again.
- **Cause:** The fix of clients-74 withdrew only an unknown topic. That of clients-75 left out a retired feature even if the active one had its own column.
- **Fix:** An invalid name is withdrawn too, and only an active feature without an exact column has priority.
- **Test:** `KafkaConnectorTest.aTopicWhoseBrokersAreDownAtTheFirstStartHoldsItsSource`, `ImportPaymentsTest.aRepeatedImportKeepsTheValueOfARetiredFeature`. Each fails without its fix.
- **Cost:** None.
