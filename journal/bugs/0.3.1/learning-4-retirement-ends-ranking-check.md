# learning-4: retiring a feature released a model with false labels (partly open)

- **Found by** an independent tester, which is a model. The fix of [training-1](training-1-retired-feature.md) caused it.
- **Symptom.** One source falsely reported 4% of all payments, and the gate refused the candidates. After `features retire` of a weak feature, two segments were served at 0.42 and 1.64.
- **Cause.** The ranking was not compared with an anchor that reads a retired feature, however little it used it.
- **Fix.** It is skipped only if the anchor's mean score has moved by over 1.3. Only then is the last published model likely to be worse than the candidate.
- **An added feature** ended the check too: 0.26 and 2.13. A new feature spreads the scores within each group of the anchor's ranking, but keeps their mean. So the check now applies if those means move significantly.
- **A second cause,** which needs no change of the schema, showed in the reruns. In the first hours the false labels raised all scores but those of one risky segment. The correction then lowered that segment to 0.42,
  and it lost 8% of the level, where 10% was allowed. If only the correction lowers a segment, 2% is now allowed.
- **Open.** Until a source has a finding, its false labels are followed (K13): 2.07 for one day in one run. After the retirement of a strong feature, neither the last model nor the candidate is right. Keeping the last model was tried in training-1, and served 0.19 for 30 days.
- **A third cause.** A segment that a correction lowered by less than a factor of three was not counted: a second tester saw 0.34. A candidate is now refused if the correction removes 2% of the level
  from payments that it alone lowers by over 1.5. The test is `aCorrectionCannotHalveASmallSegment`.
- **Tests.** `PublicationGateTest.retiringAWeakFeatureDoesNotExcuseAFlattenedRanking`, `anAddedFeatureDoesNotExcuseAFlattenedRanking` and `aCorrectionCannotLowerASmallSegmentThatTheCandidateKeeps`.
  `retiringAStrongFeatureDoesNotExcuseAFlattenedRanking` is expected to fail.
