# check4-1: a later fraud label revived a withdrawn `declined`

- **Found by** a model that tested the fix of workflow-2 before its release. One source held 90% of a segment with `declined`, released each payment with `withdrawn`, and later reported the frauds, all without revisions. The segment's fraud rate was 0.2, and it scored 0.021.
- **Cause.** `LabelResolver` saw a withdrawal only while it was the deciding event. After a fraud label the first `declined` stood again, so training dropped exactly the frauds. The reference implementation had the same mistake.
- **Fix.** A source keeps its last `declined` or `withdrawn` event without a label id. The payment is stopped if that is a `declined` of the deciding revision. The order of arrival no longer matters at equal label times.
- **Rejected, by reasoning.** Letting any later label of the source replace its `declined` would bring workflow-2 back for a single source.
- **Tests.** `StoppedPaymentsTest.aWithdrawalHoldsUntilTheNextDeclinedLabel`, and `LabelResolverPropertyTest`, which compares 3,000 generated histories, shuffled and restored from their decisive events, with the rule.
- **Cost.** The summary of a prediction with very many labels has up to one more event per source, in the same encoding. It changes no example. A summary that 0.4.0 wrote may lack the withdrawal.
