# learning-72: false labels passed before a slow source's first watermark

- **Found by** an independent tester, which is a model. The fix of learning-43 caused it.
- **Symptom.** A source began to send false fraud labels, and four to five times the fraud rate was published.
- **Cause.** Without the longest window's frontier no anchor was mature, which disabled the level's bound and the checks for new sources and retractions.
- **Fix.** Maturity counts days again. The frontier only decides when an anchor is replaced.
- **Test.** `PublicationGateTest.aNewSourceOfFalseLabelsIsHeldBeforeAnotherSourcesFirstWatermark`.
