# clients-82: `--accept-topic-id` hid a topic's labels after a restore

- **Found by:** an independent tester, which is a model.
- **How it showed:** The connector skipped the earlier topic's labels since the backup without an error, and 50 frauds kept label 0.
- **Cause:** The option accepted the replacement for good. A model had ruled this lead out by reading.
- **Fix:** Between a restore and `sources resume` the controller accepts no replacement, and the connector stops with the steps.
- **Test:** `SourceWatermarkTest.noTopicIsReplacedBetweenARestoreAndTheResume`.
- **Cost:** That connector starts only after the resume.
