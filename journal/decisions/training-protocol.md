# Rounds and publishing in release 0.3.0

**In release 0.4.** Rounds and publishing work as described. A scorer now keeps [every retained version](old-requests.md), a late announcement is
[postponed](../bugs/0.3.1/K14-version-announced-late.md), and [a joiner trains](expiry.md#trainings-copies) while no trainer is up.

[The manual](../../docs/learning.md#rounds) explains the design. This entry records the rules, constants and stored state that were chosen, for whoever changes them.

## Rounds

One node with the `trainer` role is active. The others are standbys, and hold no state.

| Step | Detail |
|---|---|
| Trigger | The newest joined cut crosses a multiple of `training.interval`, and 0.9 s of wall time have passed since the last round. During a pause or a long interval, a round that publishes nothing runs every 1/64 of `retention`, so that data expires |
| Size | At most 16,384 cuts, and 2^29 new predictions, examples and label events. A cut is never split, and one that exceeds this is a round of its own. A backlog takes several rounds, of which only the last is published |
| Commit | The controller stores the round's number, cuts and schema before it runs |
| Read | The net example changes between the two cuts, sorted by (event time, id hash). A long backlog is read in ranges of time that fit 1/16 of the heap, each while the one before is trained on |
| Train | Deterministic: the same rounds give the same bytes on any node |
| Publish | If an example, a frontier or the model has changed since the last version, the [gate](../../docs/gate.md) passes it, and no version is pinned. It overlaps with the next round |
| Checkpoint | After 2.5 s of work, 64 rounds or 1/64 of `retention`, whichever is first |

The controller replaces the trainer when its node is down (about 1.5 s), when it has not reported for 4 s, or when its requests have failed
for 8 s. If a request makes no progress for 1 s, every trainer node tries a read from the join, and one that succeeds replaces an active one that does not.
So two zones that cannot reach each other delay a model by under 10 s. The standby loads the checkpoint and replays the
committed rounds, so no example is trained twice or skipped. The join keeps what the rounds after the checkpoint need.

A manifest's `example_count` and `positive_count` are exact, although the learner sees a sample.

## Publishing

1. The trainer stores the artifact and any new merchant table in the archive, in two zones.
2. The controller announces the files. Three scorers read the archive, and each scorer passes them
   to eight more. Every scorer checks their SHA-256, loads the model and stores it under `models/`.
3. Once two members of each reachable replica group have loaded it, the controller commits the
   manifest, with `effective_from` 1.5 s of wall time ahead. If that commit takes more than 0.4 s, it
   is repeated with a later time before anyone sees it.
4. Scorers get the schedule from the controller and from each other, and choose the version by the
   request's `event_time`.

A scorer keeps the versions of the retry horizon (1 hour, or 10 s of wall time if that is longer) in
memory and on disk. If more than 64 versions fall within the horizon, publishing slows to 64 per
horizon, so a scorer holds at most about 130. That happens only with an interval below a minute.

### Freshness

A scorer polls the other members of its replica groups every 300 ms, and one random scorer every
900 ms; half as often while it has no requests. It is *fresh* for 1 s after it asked a question that a fresh peer answered. That is less than
a version's lead, so a fresh scorer knows every version that a request can need.

| Situation | Behavior |
|---|---|
| One peer is dead or paused | No effect: the first answer from a fresh peer counts |
| The scorer was paused, restarted or wiped | Requests wait for a poll and for the versions that it names |
| Only stale peers answer | It waits up to 200 ms for the others, and then uses the newest schedule that it has heard |
| No peer answers for 2 s | 503; the record could not have been logged either |
| No source has a version's files | After three attempts the last loaded version serves, while the load is retried |
| Joiners, trainers and coordinators are down | The last version serves, also after a restart. `GET /v1/models` answers for the versions of the retry horizon |

If the controller fails in the few milliseconds between committing a version and announcing it, its
successor announces the version after `effective_from` has passed. Requests in between are scored by
the previous version, which their records name.

## Stored state

| Where | Name | Content | Bound |
|---|---|---|---|
| ZooKeeper | `training.assignment`, `.checkpoints`, `.retention` | The trainer and its epoch, checkpoint pointers, expiry marks | A few KB |
| ZooKeeper | `training.rounds.N`, `training.versions.N` | The newest rounds and manifests | About 64 each, plus the selectable versions |
| Archive | `training-rounds`, `training-versions` | Older ones, in pages of 64 | `retention` |
| Archive | `models` | Artifacts and merchant tables, by period and SHA-256 | `retention` |
| Archive | `trainer-checkpoints`, `trainer-base-checkpoints` | The states of the learner and the gate, with their sampled records | 2; 7 to 72, and up to twice that with few rounds in a `retention` |
| Scorer | `models/schedule`, `models/files/SHA-256` | The selectable versions | The retry horizon |

A version expires `retention` after its successor took effect, in steps of 1/64 of `retention` (at least 10 s of wall time). The
newest version never expires.

### Expiry of records

A checkpoint holds sampled records in clear text. A record leaves the last checkpoint within 1/8 of `retention` after it has expired, which is 22.5 days for 180.
That holds during a pause or a hold, and without traffic. It needs a running trainer, and an eighth of `retention` that is several rounds long.
