"""Promises 2 and 3, and rules 3 to 5: one example per prediction and window, right in every cut."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import TypeVar

from checks.history import Example, Label, Outcome, Record
from checks.rules import compute_outcome, find_attempt_owner, find_label_owner
from checks.values import parse_duration
from checks.verify.evidence import CutRange, Evidence, get_revision_at

T = TypeVar("T")


@dataclass(frozen=True)
class Prediction:
    request_id: str
    event_time: int
    records: list[Record]
    arrival: CutRange


@lru_cache(maxsize=1)
def group_predictions(evidence: Evidence) -> dict[str, list[Prediction]]:
    """Groups each id's records by rule 3. Among the possible log orders, it prefers one that fits the examples."""
    emitted_times: dict[str, set[int]] = defaultdict(set)
    for request_id, event_time, _ in evidence.revisions:
        emitted_times[request_id].add(event_time)
    dedupe_window_ms = parse_duration(evidence.config.dedupe_window)
    predictions: dict[str, list[Prediction]] = {}
    for request_id, lookup in evidence.snapshot.lookups.items():
        groups: dict[int, list[Record]] = {}
        remaining = list(lookup.records)
        while remaining:
            deadline = min(evidence.get_record_range(record).latest for record in remaining)
            candidates = [record for record in remaining if evidence.get_record_range(record).earliest <= deadline]
            record = max(
                candidates or remaining,
                key=lambda record: (record.event_time in emitted_times[record.request_id], record.event_time),
            )
            remaining.remove(record)
            owner = find_attempt_owner(groups, record.event_time, dedupe_window_ms)
            groups.setdefault(record.event_time if owner is None else owner, []).append(record)
        predictions[request_id] = [
            Prediction(request_id, event_time, records, _get_arrival(evidence, records))
            for event_time, records in groups.items()
        ]
    return predictions


def check_held_count(evidence: Evidence) -> Iterator[str]:
    dedupe_window_ms = parse_duration(evidence.config.dedupe_window)
    expected = 0
    for request_id, predictions in group_predictions(evidence).items():
        times = [prediction.event_time for prediction in predictions]
        labels = evidence.snapshot.lookups[request_id].labels
        expected += sum(find_label_owner(times, event, dedupe_window_ms) is None for event in labels)
    if evidence.snapshot.held_label_count != expected:
        yield f"held_label_count is {evidence.snapshot.held_label_count}, expected {expected}"


def check_attempts(evidence: Evidence) -> Iterator[str]:
    """In each cut, an example carries the record with the highest attempt, and on a tie the first logged."""
    for prediction, revisions in _list_examples(evidence):
        if len(prediction.records) == 1:
            continue
        ranges = {record: evidence.get_record_range(record) for record in prediction.records}
        for cut, example in _list_states(revisions, [bounds.latest for bounds in ranges.values()]):
            carried = [record for record in ranges if _is_carried(record, example) and ranges[record].earliest <= cut]
            if not any(_may_win(record, ranges, cut) for record in carried):
                yield f"in cut {cut}, {example} carries the wrong one of {ranges}"
        for earlier, later in itertools.pairwise(revisions):
            if earlier.record != later.record and earlier.record.attempt >= later.record.attempt:
                yield f"{later.key} changed its record without a higher attempt in cut {later.cut}"


def check_emission(evidence: Evidence) -> Iterator[str]:
    """An example is first emitted in the first cut that has both its prediction and a frontier at or after it."""
    cuts = list(evidence.snapshot.cuts.values())
    expected_keys = set()
    for window in evidence.config.windows:
        frontiers = [-math.inf if (frontier := cut.frontiers[window]) is None else frontier for cut in cuts]
        for prediction in itertools.chain.from_iterable(group_predictions(evidence).values()):
            index = bisect.bisect_left(frontiers, prediction.event_time)
            if index == len(cuts):
                continue
            key = (prediction.request_id, prediction.event_time, window)
            expected_keys.add(key)
            earliest = max(cuts[index].number, prediction.arrival.earliest)
            latest = max(cuts[index].number, prediction.arrival.latest)
            if key not in evidence.revisions:
                yield f"no example {key}"
            elif not earliest <= evidence.revisions[key][0].cut <= latest:
                yield f"{key} was emitted in cut {evidence.revisions[key][0].cut}, expected {earliest} to {latest}"
    for key in evidence.revisions.keys() - expected_keys:
        yield f"{key} has no prediction at or before the frontier"


def check_revisions(evidence: Evidence) -> Iterator[str]:
    for earlier, later in itertools.pairwise(evidence.snapshot.changes):
        if later.cut < earlier.cut:
            yield f"the changes go back from cut {earlier.cut} to {later.cut}"
    for key, revisions in evidence.revisions.items():
        if [example.revision for example in revisions] != list(range(1, len(revisions) + 1)):
            yield f"{key} has the revisions {[example.revision for example in revisions]}"
        for earlier, later in itertools.pairwise(revisions):
            if earlier.cut == later.cut:
                yield f"{key} has two revisions in cut {later.cut}"
            if (earlier.record, earlier.outcome) == (later.record, later.outcome):
                yield f"revision {later.revision} of {key} changes nothing"


def check_served_features(evidence: Evidence) -> Iterator[str]:
    for prediction, revisions in _list_examples(evidence):
        for example in revisions:
            if not any(_is_carried(record, example) for record in prediction.records):
                yield f"{example} carries none of {prediction.records}"


def check_example_labels(evidence: Evidence) -> Iterator[str]:
    """In each cut, an example's label follows from a set of events that the cut may hold."""
    for prediction, revisions in _list_examples(evidence):
        siblings = group_predictions(evidence)[prediction.request_id]
        labels = evidence.snapshot.lookups[prediction.request_id].labels
        label_ranges = [(label, evidence.get_label_range(label)) for label in labels]
        time_ranges = [(other.event_time, other.arrival) for other in siblings if other is not prediction]
        deadlines = [bounds.latest for _, bounds in [*label_ranges, *time_ranges]]
        for cut, example in _list_states(revisions, deadlines):
            if not any(
                _compute_owned_outcome(evidence, example, other_times, events) == example.outcome
                for other_times in _list_possible_sets(time_ranges, cut)
                for events in _list_possible_sets(label_ranges, cut)
            ):
                yield f"in cut {cut}, {example.key} is {example.outcome}; events and their cuts: {label_ranges}"


def check_example_reads(evidence: Evidence) -> Iterator[str]:
    """Every read of examples, at any time and scorer, equals the change feed as of its cut."""
    by_window: dict[str, list[tuple[int, list[Example]]]] = defaultdict(list)
    by_id: dict[str, Counter[Example]] = defaultdict(Counter)
    for (request_id, event_time, window), revisions in evidence.revisions.items():
        by_window[window].append((event_time, revisions))
        by_id[request_id][revisions[-1]] += 1
    for read in evidence.history.example_reads:
        if read.status != 200:
            continue
        expected = Counter(
            example
            for event_time, revisions in by_window[read.window]
            if (read.from_time is None or event_time >= read.from_time)
            and (example := get_revision_at(revisions, read.cut))
        )
        if (actual := Counter(read.examples)) != expected:
            missing, extra = list(expected - actual)[:2], list(actual - expected)[:2]
            yield f"{read.url} served {read.window} at cut {read.cut} without {missing} and with {extra}"
    for request_id, lookup in evidence.snapshot.lookups.items():
        examples = Counter(example for example in lookup.examples if example.cut <= evidence.snapshot.final_cut)
        if examples != by_id[request_id]:
            yield f"the look-up of {request_id} has {list(examples)}, the changes have {list(by_id[request_id])}"


def _get_arrival(evidence: Evidence, records: Sequence[Record]) -> CutRange:
    ranges = [evidence.get_record_range(record) for record in records]
    return CutRange(min(bounds.earliest for bounds in ranges), min(bounds.latest for bounds in ranges))


def _list_examples(evidence: Evidence) -> Iterator[tuple[Prediction, list[Example]]]:
    for prediction in itertools.chain.from_iterable(group_predictions(evidence).values()):
        for window in evidence.config.windows:
            if revisions := evidence.revisions.get((prediction.request_id, prediction.event_time, window)):
                yield prediction, revisions


def _list_states(revisions: Sequence[Example], deadlines: Sequence[int]) -> Iterator[tuple[int, Example]]:
    """Yields the example at each cut that revised it, and at each of the `deadlines` since its emission."""
    for cut in {example.cut for example in revisions} | set(deadlines):
        if example := get_revision_at(revisions, cut):
            yield cut, example


def _list_possible_sets(ranges: Sequence[tuple[T, CutRange]], cut: int) -> Iterator[list[T]]:
    certain = [item for item, bounds in ranges if bounds.latest <= cut]
    possible = [item for item, bounds in ranges if bounds.earliest <= cut < bounds.latest]
    for size in range(len(possible), -1, -1):
        for subset in itertools.combinations(possible, size):
            yield [*certain, *subset]


def _compute_owned_outcome(
    evidence: Evidence, example: Example, other_times: Sequence[int], events: Sequence[Label]
) -> Outcome:
    event_time = example.record.event_time
    times, dedupe_window_ms = [event_time, *other_times], parse_duration(evidence.config.dedupe_window)
    owned = [event for event in events if find_label_owner(times, event, dedupe_window_ms) == event_time]
    return compute_outcome(evidence.config, event_time, example.window, owned)


def _is_carried(record: Record, example: Example) -> bool:
    return record == example.record or replace(record, event_time=example.record.event_time) == example.record


def _may_win(record: Record, ranges: dict[Record, CutRange], cut: int) -> bool:
    return not any(
        (other.attempt > record.attempt and bounds.latest <= cut)
        or (other.attempt == record.attempt and bounds.latest < ranges[record].earliest)
        for other, bounds in ranges.items()
        if other != record
    )
