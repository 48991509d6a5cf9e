# clients-3: `--max-lateness` passed labels while a follower caught up

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `acks=1`, 50 fraud examples were emitted with label 0 when a killed follower returned.
- **Cause:** The probe read the high watermark. A follower is in sync once it has that offset, which had been frozen far behind the leader's log.
- **Fix:** The probe reads the end of the leader's log. A new leader may have a shorter log, so its epoch replaces a pending probe. The check of `min.insync.replicas` stays, since producers with `acks=all` cannot write below it.
- **Test:** `KafkaConnectorTest.aWatermarkWaitsForALabelThatAnInSyncFollowerLacks`. Its follower waits for a megabyte before it fetches.
- **Cost:** None.
