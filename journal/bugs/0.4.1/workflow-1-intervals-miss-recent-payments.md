# workflow-1: the intervals of a new segment or model missed

- **Found by** a model that tested 0.4.0. A merchant of 10 days with 3.1% fraud was reported at 0.25% [0.15, 0.39], and a first model's precision at 0 for a true 0.84.
- **Cause.** The youngest payments were pooled with older ones, whose frauds then stood for theirs. That holds only for a set of payments that has the pool's ages, and the variance had no term for it.
- **Fix.** A segment, a new category, the time of one served model or a range of scores gets its own pools if its ages differ significantly from the period's (`AgeGroups`). A group with under 2% of its labels due gets imputed labels,
  which the intervals allow to be 0 to 10 times as frequent. A figure that is mostly of such payments is null, with `labels_not_due`. `ModelSwitches` finds the imports, pins and rollbacks, since a random model can have its predecessor's scores.
- **Rejected, by reasoning.** A null for every figure with pooled ages would have hidden the default report on stationary traffic. The inverse of each age's own share has no finite variance near age 0.
- **Tests.** `DelayMisfitTest`, whose case of the new merchant was expected to fail, with generated scenarios of `ChangingCohort`; `ModelSwitchesTest`. [The coverage](../../decisions/quality-report.md#coverage-and-cost) is from `CoverageRun`. The tester's script passes on three new seeds.
- **Cost.** New segments get wide intervals or nulls, and stationary traffic with only chargebacks gets intervals 1.9 times as wide. A report on several versions reads their manifests.
