# clients-13: one slow write to the rejected topic ended all commits

- **Found by:** an independent tester, which is a model.
- **How it showed:** No offset was committed for 40 s, while every poll had a rejected message.
- **Cause:** After a timeout, the fix of connectors-7 never waited again, and the newest send was never complete at once.
- **Fix:** It waits again once the sends that timed out have completed.
- **Test:** `KafkaConnectorTest.commitsAgainAfterASlowWriteOfARejectedMessage`. Its first version delayed every write by 1.5 s, and failed with the fix too: then offsets are committed only once 32 MiB of rejected messages have gathered, or the rejections pause. That repeats messages after a crash, and loses none.
- **Cost:** None.
