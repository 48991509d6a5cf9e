# clients-31: connectors of two releases counted as two groups

- **Found by:** an independent tester, which is a model.
- **How it showed:** While one group's connectors were upgraded in turn, the new one exited, or the old one's partitions got no watermark.
- **Cause:** Release 0.3.0 names no group, and the fix of clients-28 took that for another name.
- **Fix:** A range without a group is not checked.
- **Test:** `SourceWatermarkTest.aConnectorWithoutAGroupSharesItsTopic`.
- **Cost:** Connectors of 0.3.0 still have clients-28.
