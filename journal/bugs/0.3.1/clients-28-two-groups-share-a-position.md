# clients-28: two consumer groups shared one position

- **Found by:** an independent tester, which is a model.
- **How it showed:** With two mappings on one topic, one connector's watermark passed the other's backlog, and 50 fraud payments had label 0.
- **Cause:** The cluster keeps one position per topic.
- **Fix:** The controller admits one group per topic and source, and a second one stops with an error. A position per group was not chosen: every change of group would then hold the source until an operator retired the old one. Two groups that never run at the same time cannot be told from such a change.
- **Test:** `KafkaConnectorTest.oneOfTwoGroupsOfATopicIsRefused`.
- **Cost:** A new group waits up to 11 s.
