# workflow-2: a customer's confirmation of a declined payment collapsed its segment's scores

- **Found by** a model that tested 0.4.0 as a risk engineer. With half of the wrongly declined customers answering `legit`, a segment with a fraud rate of 0.3 scored 0.036, by the learner and by `train.py`.
- **Cause.** Training read only the example's weight. A label of higher precedence gave the payment weight 1 again, beside explored payments that are 5% of the segment.
- **Fix.** `StoppedPayments` is the one definition: a decline by the policy, or a `declined` of any source. The join gives such a training change weight 0 and keeps its label, which the manifest counts. The learner, the gate and the report read that.
  `--for-training` and `train.py` give the decision `decline` weight 0. The gate's counts still include labels of stopped payments, so `TrafficMix` fits a risk by source for those payments, as for a large merchant.
- **Rejected.** Leaving those labels out of the join's counts would have made a cut's changelog depend on the release that applies it. A first rule, "any `declined` event that no higher revision corrects", failed 5 of 145 seeds of
  `PartitionStorePropertyTest`, since a prediction with many labels keeps only the decisive events. The rule now reads only those.
- **Tests.** `HiddenLabelsTest`, `StoppedPaymentsTest`, `PartitionStorePropertyTest` and `ExampleFileWriterTest`. With half of the declined frauds reported, the matrix's ratio was up to 1.70, and is now 0.98 to 1.03.
- **Cost.** A caller that sets a policy and ignores it trains on 5% of the high scores. No format changes: the encoding of an outcome already had a bit for each of label and weight.
- **workflow-2b.** Without a policy, the export had weight 1 for a `declined` that another label overrides. `--for-training` now sets `omit_stopped_weights` in `ExamplesRequest`, from `upgrade finalize` on, and the join applies training's rule.
  The change feed keeps the examples' weights, since rule 5 fixes them and such a `declined` is no revision. That part stays open, and `TrainingDecisionTest.theChangeFeedShowsADeclineThatAnotherSourceOverrides` is expected to fail. The export's test is `TrainingExportTest.aDeclinedPaymentThatAnotherSourceConfirmsHasWeightZeroForTraining`.
