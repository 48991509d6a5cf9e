# Candidates, refusals and explanations

**Problem.** An adoption review, by a tester that is a model, imported a model with inverted labels. It took all traffic, with a mean score of 99.7% and no warning. During a pin the learner could be judged
only by serving it. The documented training snippet gave a model that the import refused, and a model with 134,364 categories timed out after 135 s.

## Where a candidate's files are

The archive deletes only a prefix of a directory, and the versions' files expire by period. The options were compared by reasoning.

| Option | Result |
|---|---|
| With the versions' files, holding back their expiry | One forgotten candidate keeps every later model and merchant table |
| With them, copied forward in each period | A background job that must not fall behind. A pin also stops that expiry, so the learner's candidates would pile up |
| A directory for each name | Each name leaves a deletion bound for good |
| 16 fixed directories, and one for the learner during a pin | Chosen. A compare-and-set of the whole list gives the files their prefix |

## Refusals

The check is the quality report, so it has no estimator of its own, and inherits its corrections for delay and declines. Its limits are wide, and need a whole interval beyond them: a scheduled job must not
be stopped by noise, and the report is there for finer choices. Ranking has two tests, since the served scores of imported history are constant and so no reference. The limits were chosen by reasoning, and not tuned.

## Categories

Each split used to sort and test the hashes of all categories. Testing only those that the split lists would have fixed LightGBM. But an XGBoost split may send unlisted values one way and missing ones the other,
which takes two ranges for every hash in the model. So the input now maps a value to its code first, and splits are ranges of codes. That costs one binary search for each such feature and payment.

## Names

Renaming the export's columns would have let a feature named `label` or `score` collide with a fixed column. So the import accepts the export's names instead, which also makes the old snippet's model valid.
A model uses one naming for all of its columns, which settles a schema that has both `x` and `feature_x`.

## Merchant features of an imported model

They come from tables that belong to a version. Tables that were frozen at the import would go stale: the review saw average precision fall from 0.60 to 0.29 in 11 days with one version.
So such a model is published again with each new table. Doing that for every imported model would have put merchant features into all records, but would change `model_version` during every pin.

## What a report cannot know

An imported model may have learned any payment from before its import, so a report on those has the note `trained_on_period`. An option for the end of its training data was left out, since the note already says what to do.

Records without merchant features cannot get them afterwards for a report: any later table has their own labels in it. So the report and a refusal name the share of such records. A threshold needs only the distribution of the
scores that the version will serve, so there the version's own tables fill them in.

## Explanations

| Option | Result |
|---|---|
| The change of the mean along the record's path (Saabas) | Adds up, but does not give the libraries' values |
| TreeSHAP on the source file | Needs that file stored beside the artifact, and a second implementation for learned models |
| TreeSHAP on the compiled forest | Chosen. The largest difference from five models of LightGBM 4.7.0 and XGBoost 3.4.2, on 300 rows each, is 8.6e-8 |

A compiled split reaches its two subtrees from many ranges. Only one copy of each has the weight, and successive splits on one feature count as one split, so each subtree is visited once.
A learned pattern adds odds and not log-odds, so its term depends on the earlier trees. Its mean is taken at the base, and the remainder is shared among the earlier contributions in proportion; otherwise the base would differ by payment.

## The rules of release 0.4.0

`promote`, and `import` without `--stage`, first rescore the payments of the last 30 days or the longest window, whichever is longer. They exit with the evidence (409) if a whole 95% interval shows one of these:

| Cause | Limit |
|---|---|
| `level` | The fraud is over 5 times what the scores predict, or under a fifth of it, as after training with class weights |
| `ranking` | The half of the payments with the highest scores has under 75% of the fraud that a random half has |
| `ranking` | The average precision is under half of that of the served scores |

Without payments or fraud labels there is no evidence, and the model is accepted. In a cluster's first 15 days without history, slow labels look like high scores,
so too little fraud counts only against a mean score above 0.1, and average precision is not compared. `--force` skips the check, which is also the way to import while the join is down.
`pin` and `rollback` are checked only for retired features. [Operator commands](operator-commands.md) has the steps of a publication.

| Model | The contributions are |
|---|---|
| Imported | Those of LightGBM's `pred_contrib` or XGBoost's `pred_contribs` (TreeSHAP), within 1e-7 on the test models. Like the score, they include LightGBM's `sigmoid` and a random forest's averaging |
| Learned | TreeSHAP against the recent payments at its training |
| Published by a release before 0.4 | TreeSHAP with both sides of each split taken as equally likely. They add up, but overstate what is common. Import the file again for the library's values |
