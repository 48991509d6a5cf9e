# clients-106: `--retire-topic` released a watermark that rejections held

- **Found by** an independent tester, which is a model.
- **Symptom.** The watermark passed the rejected labels while `watermarks_held` was true.
- **Cause.** `SourceRegistry.applyReport` withheld the watermark after a restore, but not during this hold.
- **Fix and test.** It shares them with [clients-105](clients-105-106-inherited-watermarks.md).
