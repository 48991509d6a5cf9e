"""Promise 4 and rule 2: manifests, the choice of version, and reproducible scores."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from checks.history import NEWS_DELAY_SECONDS, ScoreCall, encode_features
from checks.values import Json, parse_optional_time, parse_time
from checks.verify.evidence import Evidence, StepFunction

# A scorer treats a request as current for this much longer, to allow for the skew between scorers.
HORIZON_SLACK_SECONDS = 0.25


def check_manifests(evidence: Evidence) -> Iterator[str]:
    snapshot, threshold = evidence.snapshot, evidence.config.threshold
    for version, manifest in enumerate(snapshot.manifests, start=1):
        if (manifest["version"], manifest["parent_version"]) != (version, version - 1):
            yield f"expected version {version} with parent {version - 1}: {manifest}"
        if manifest["sha256"] != snapshot.artifact_hashes.get(manifest["version"]):
            yield f"the artifact of version {version} has another SHA-256"
        if manifest["completeness_threshold"] != threshold or set(manifest["windows"]) != set(evidence.config.windows):
            yield f"version {version} has another threshold or other windows than the configuration"
        cut = snapshot.cuts[manifest["cut"]]
        if parse_time(manifest["effective_from"]) < (cut.time or 0):
            yield f"version {version} took effect before the time of its cut"
        for window, state in manifest["windows"].items():
            frontier = parse_optional_time(state["frontier"])
            if (frontier, state["completeness"]) != (cut.frontiers[window], cut.completeness[window]):
                yield f"{window} of version {version} is {state}, unlike in {cut}"
            if frontier is not None and state["completeness"] < threshold:
                yield f"version {version} was trained on {window} with completeness {state['completeness']}"
    for earlier, later in itertools.pairwise(snapshot.manifests):
        if parse_time(later["effective_from"]) <= parse_time(earlier["effective_from"]):
            yield f"the effective_from of version {later['version']} is not after its parent's"
    for earlier, later in itertools.pairwise(_list_trained_manifests(evidence)):
        if later["cut"] < earlier["cut"]:
            yield f"the cut of version {later['version']} is before that of version {earlier['version']}"
    for manifest in evidence.history.manifest_reads:
        if snapshot.manifests[manifest["version"] - 1 : manifest["version"]] != [manifest]:
            yield f"this manifest later changed or vanished: {manifest}"


def check_manifest_counts(evidence: Evidence) -> Iterator[str]:
    for window in evidence.config.windows:
        changes = iter(example for example in evidence.snapshot.changes if example.window == window)
        labels: dict[tuple[str, int, str], int] = {}
        positive_count, change = 0, next(changes, None)
        for manifest in _list_trained_manifests(evidence):
            while change and change.cut <= manifest["cut"]:
                positive_count += change.outcome.label - labels.get(change.key, 0)
                labels[change.key] = change.outcome.label
                change = next(changes, None)
            state = manifest["windows"][window]
            if (state["example_count"], state["positive_count"]) != (len(labels), positive_count):
                yield f"{window} of version {manifest['version']} is {state}, expected {len(labels)}, {positive_count}"


def check_version_choice(evidence: Evidence) -> Iterator[str]:
    history = evidence.history
    get_version = _create_schedule(evidence)
    served = StepFunction(((call.end, call.model_version) for call in history.scores if call.model_version), 0)
    for call in history.scores:
        if call.model_version is None:
            continue
        highest = get_version(call.payment.event_time)
        # A request that is ahead of the clock may precede the announcement of its version.
        lowest = get_version(min(call.payment.event_time, history.clock.get_earliest(call.start)))
        if not _is_old(evidence, call):
            if any(map(call.overlaps, history.controller_outages)):
                lowest = min(lowest, int(served.get_maximum(call.start - NEWS_DELAY_SECONDS)))
            if any(map(call.overlaps, history.cut_off_periods)):
                lowest = 0
        if not lowest <= call.model_version <= highest:
            yield f"expected a version from {lowest} to {highest}: {call}"


def check_retries(evidence: Evidence) -> Iterator[str]:
    """A retry gets the same answer at any age. Only a current request to a scorer that is cut off may differ."""
    history = evidence.history
    for calls in evidence.score_calls.values():
        groups: dict[object, list[ScoreCall]] = defaultdict(list)
        for call in calls:
            if call.status == 200 and call.payment.event_time <= history.clock.get_earliest(call.start):
                groups[_get_retry_key(call)].append(call)
        for first, retry in itertools.chain.from_iterable(
            itertools.combinations(group, 2) for group in groups.values()
        ):
            must_match = first.model_version == retry.model_version or not any(
                history.was_cut_off(call) and not _is_old(evidence, call) for call in (first, retry)
            )
            if must_match and (first.score, first.model_version) != (retry.score, retry.model_version):
                yield f"{retry} differs from {first}"


def check_scores_reproducible(evidence: Evidence) -> Iterator[str]:
    for lookup in evidence.snapshot.lookups.values():
        for record in lookup.records:
            if (score := evidence.snapshot.repeated_scores.get(record)) != record.score:
                yield f"its version now gives {score} for {record}"


def _list_trained_manifests(evidence: Evidence) -> list[Json]:
    """Leaves out the versions that the scenario's own rollbacks published, which repeat an earlier cut."""
    rollbacks = evidence.history.rollback_versions
    return [manifest for manifest in evidence.snapshot.manifests if manifest["version"] not in rollbacks]


def _create_schedule(evidence: Evidence) -> Callable[[int], int]:
    manifests = evidence.snapshot.manifests
    schedule = StepFunction(((parse_time(entry["effective_from"]), entry["version"]) for entry in manifests), 0)
    return lambda event_time: int(schedule.get_maximum(event_time))


def _is_old(evidence: Evidence, call: ScoreCall) -> bool:
    earliest = evidence.history.clock.get_earliest(call.start - HORIZON_SLACK_SECONDS)
    return call.payment.event_time < earliest - evidence.config.retry_horizon_ms


def _get_retry_key(call: ScoreCall) -> object:
    return call.payment.event_time, call.payment.merchant_id, encode_features(call.payment.features)
