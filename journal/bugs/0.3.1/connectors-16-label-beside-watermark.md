# connectors-16: a label in unknown fields was dropped

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 messages `{"data": LABEL, "watermark": T}` stored nothing, and T was applied.
- **Cause:** Unknown fields were ignored before the message was classified.
- **Fix:** A watermark without a label must be the only field that is not null.
- **Test:** `LabelMessageTest.refusesAWatermarkBesideAnUnknownField`. The tester's script passes.
- **Cost:** A heartbeat with a further field, such as the producer's name, is now rejected.
