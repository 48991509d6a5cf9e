# clients-11 and clients-15: what the hold after a restore knows

- **Found by:** an independent tester, which is a model.
- **How it showed:** A Kafka source that 0.3.0 had once restored was held after the upgrade. And a topic whose connector first started after the backup did not count after a restore.
- **Cause:** 0.3.0 left the restore's flag set for connectors. The list of topics is part of the backup.
- **Fix:** The status names the hold, and the changelog has the step. Clearing the flag was rejected: it would also release a restore that has just happened. No backup can name a later topic, so the runbook starts every connector before `sources resume`.
- **Test:** None, since the product is unchanged.
- **Cost:** None.
