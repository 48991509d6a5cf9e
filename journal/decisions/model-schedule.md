# How a scorer knows the current model version

**In release 0.4.** Freshness works as described, but only a peer of another zone counts. The late announcement that was left open is [fixed](../bugs/0.3.1/K14-version-announced-late.md), and each
scorer keeps [every retained version](old-requests.md).

## Problem

A retry must get the same version from any scorer, with no coordinator on the scoring path. A scorer
that was paused, restarted or wiped has an old schedule and cannot tell by looking at it.

## Options

Only the last was built. The others were rejected on paper, for the reason given.

| Option | Why not |
|---|---|
| A lease from the controller | Scoring must go on with every coordinator down |
| Ask a peer with each request | A round trip before scoring, on top of the one for the log |
| Take the first peer's answer | Two scorers that return together confirm each other's old schedule. `twoStaleScorersWaitForThePeerThatKnowsBetter` is that case |
| Wait for every peer's answer | A paused peer would add its timeout to scoring |
| **Poll all peers; the first answer from a fresh peer counts, a stale peer's only after 200 ms** | Chosen |

Freshness lasts 1 s from the time of asking, and a version is announced at least 1.1 s before it is
effective. A slow commit would eat that margin, so the controller then commits again with a later
`effective_from` before it announces anything.

## Numbers

- Simulator, 300 nodes with 150 scorers under light traffic, a version per 1.1 s: 1,178 polls, 294
  file transfers between scorers and 6 archive reads per second in the whole cluster. Without the
  relay tree the three coordinators would serve all 300 transfers.
- Polling every 300 ms cost an idle scorer 0.46% of a core in the gossip thread alone, a sixth of an
  idle node's budget. An idle scorer now skips every other round; the CPU was not measured again.

## Wrong guesses

- The loader first ran on a background loop. But a request waits for a version that is effective and
  not loaded, so on a saturated node scoring would have waited for the lowest-priority thread. Found
  by reading, not by a failure.
- One failed download first counted as "cannot be had". A single timeout on a wiped scorer would then
  have served the prior. It now takes three attempts, and the prior never replaces a published version: the scorer answers 503.

## Delivery

Versions, policies and retirements follow one rule, in `DeliveryPoll`. A change is announced only just after scorers of two zones have answered, and is withdrawn only if no request can have been scored by it.
[seals-1](../bugs/0.4.1/seals-1-served-version-is-postponed.md), [record-2](../bugs/0.4.1/record-2-policy-takes-effect-without-scorers.md) and [record-3](../bugs/0.4.1/record-3-old-request-gets-previous-version.md) have the options.

## Loading a large table

In one process, loading a 52 MB table did not lengthen any collector pause, and was taken to be free. On running scorers it was
not: each of six loads gave a second with a p99 of 32 to 72 ms, against about 14. The collector's log had no long pause then. The
spikes followed the table's write to disk, whose one sync held up those of the log. With a sync after each MiB, four loads gave at
most 13.3 ms, against about 9. The two runs were on different VMs, each with three scorers on one disk.

## The rules of release 0.4.0

| Situation | Behavior |
|---|---|
| The scorer was paused, suspended, restarted or wiped | Requests wait for a poll, and for the versions that it names |
| No peer that answers is current | After 200 ms the scorer uses the newest list that it has heard |
| No peer answers for 2 s | Requests get 503, since they could not be logged either |
| A version's files cannot be fetched | The last loaded version serves while the load is retried. If there is none, requests and `/readyz` get 503 |
| The controller fails, or loses every scorer, between committing a version and announcing it | Unless a scorer has the version, or a silent replica group may, a controller gives it a later `effective_from`. Its manifest was not readable before |

Each scorer also keeps every retained version in `models/history/`, so an old request needs no other role. A background thread loads a version on its first
use, into a cache of 1/64 of the heap and at most 32 versions. Requests for one version share its load. Send a large backfill in roughly ascending time, or it loads each version many times.

| Situation | Behavior |
|---|---|
| The scorer is new, upgraded or wiped, has missed versions, or finds a file damaged | It copies them from its peers or the archive, newest first. `labeljoin_model_history_missing_files` falls to 0. Meanwhile a request fetches its own version |
| No peer has the version, and the coordinators are down | The requests for it get 503 |
| The disk is nearly full | The scorer leaves the space to the log, and fetches a version on each use |
| A version has waited 10 s behind others | Its requests get 503 |
