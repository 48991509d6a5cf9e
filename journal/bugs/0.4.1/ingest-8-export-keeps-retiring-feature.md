# ingest-8: `--for-training` kept a retiring feature

- **Found by** a model tester. A pinned model kept a feature from retiring. The documented job's next model read it too, so `models import` refused it, and the retirement never ended.
- **Cause.** gRPC's `FeatureInfo` did not say that a feature is retiring, so the export omitted only retiring aggregates.
- **Fix.** It has the field `retiring`, and the export omits such a feature.
- **Test.** `TrainingExportTest.omitsAFeatureThatAPinnedModelKeepsFromRetiring`.
- **Cost.** One field of a reply, which a scorer of 0.4.0 leaves false.
