# A score is a function of its request, at any age

## Problem

Until 0.3.1 a request that was over an hour old got the newest version. A retry therefore needed its logged answer, and a new old payment needed proof that it had none:
a flush, a look-up in the join, and a detector that let scoring go on while the join was down. No detector tells a slow join from a dead one. Independent testers, which are models,
showed both errors: another score on a retry (K15, state-61, last-1, core-65), and 503 for up to 2 minutes (state-71b), or for as long as a label replay made the join lag (load-2).

## Options

| Option | Result |
|---|---|
| Look up in the join alone | Wrong for a record that is logged but not yet joined |
| Flush once per version, then look up, with a circuit breaker | Releases 0.1.0 to 0.3.1. A flush took 57 to 82 ms and a look-up 4 to 6 ms. It grew to five classes with five definitions of "down", and each fix moved the error to the other side |
| Answer with an `unverified` flag while the join is away | Not built: the caller still has two scores for one payment |
| A separate call for old payments | Not built: a retry that has become old would get a 4xx although it may be logged, and every backfill client would break |
| Read the version from the controller and the archive on demand | Not built: an old retry would fail while the coordinators are down, against promise 5 |
| Put every version in the gossiped schedule | Not built: each announcement would carry up to 17,280 manifests |
| **Each scorer keeps every retained version, and selects by `event_time`** | Chosen. A retry logs an identical record, which the join drops |

A backtest needs the newest version for an old payment, so it says so with `model_version`.

## Design

- **Completeness is proved, not assumed.** `VersionChain` follows parent links down from the schedule. A missed, skipped or damaged version is a gap, and a time below a gap gets 503 until a peer or
  the controller fills it. The newest version is never stored there, since its `effective_from` may still change.
- **`effective_from` is not sorted** after an undone clock step, so the search runs over the suffix minimums.
- **The history has its own directory and loop.** Sharing `models/files` would save one copy of the last hour's files, but two writers would then decide what to delete.
- **Tables are read into the heap,** not mapped, since the simulator's `Disk` has no mapping. Waiting versions load in ascending order and share a table, so one unsorted batch reads each table once.
  Successive unsorted batches read them again; that cost was not measured.

## Wrong guesses

- A scorer without a loadable version first stayed unready by a special case, and went on counting failed loads. When the files came back, the older of two versions loaded first and served a
  current payment. Failures now count only while there is a version to go on with, which also replaced the special case.
- last-1 was thought to be beyond the simulator. A call can pause its own machine between `score` and the append.

## Costs and limits

- Up to 20 GB on each scorer at 12 million merchants, by calculation.
- History that is imported into a running cluster gets the version of its time, mostly 0, and so no merchant features. With the newest version they were missing too, once it had been trained on later data.
- A payment that 0.3.1 backfilled gets another score if it is sent again without `model_version`. Its examples keep the first record.
- Scorers of two zones that hear of no new version cannot tell that from an outage of the trainer and the coordinators, in which promise 5 requires an answer. They use their last version for current requests. [An old one gets 503](../runs/check-0.4-scores-and-labels.md#finds).
- The join no longer slows a backfill, so a large one grows the log until the join has caught up.

## The cases of release 0.4.0

| Situation | Result |
|---|---|
| An old request names a version | That version scores it. The merchant features are missing if the version was trained on data after the `event_time` |
| It names an unknown version, or an expired one | 404, or 410. Without a controller it gets 503, unless the other scorers prove that its number is above the newest |
| A request that is not old names a version | 400 |
| An old request's version cannot be loaded | 503, never another version |
| A scorer cannot load the current version | Current requests get its last one, which the record's `model_version` names. If it can load none, they get 503, never version 0 |
| A scorer reaches no controller, and scorers of two zones do not answer it | It may lack a version. Current requests get its last one. An old request whose `event_time` lies in that outage gets 503; after a restart, so does any from its newest version on. A scorer that has rebooted or lost versions [does not count](../bugs/0.4.0/schedule-1-older-disk-confirms-a-schedule.md) until it has recovered |
