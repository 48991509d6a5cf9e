# A retired feature made the gate quarter the scores (training-1)

Found by an independent tester, which is a model. After `features retire`, every model was multiplied by 0.24.

**Cause.** The anchor read the feature as missing, and its wrong mean became the reference. The holdout judged the serving model on rows that still had the feature.

**Fix.** The holdout and the gate score rows without retired features. An anchor records its mean score, which stays supported while no source has a finding, or once the schema has changed. The script gives 0.98 to 0.99.

**Wrong guess.** That was not enough during a finding: the check of the ranking against the anchor kept a model at 0.19, and published nothing for 30 days (`CalendarRun`, seed 111).
It no longer applies to an anchor of another schema.

**Test.** `CalendarTrafficTest`, with `FEATURE_RETIRED`.

**Cost.** A hold that spans a schema change keeps the level, but not the ranking. The gate's state has format 2, and format 1 is still read.
