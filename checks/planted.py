"""Plants one fault at a time in a correct record, to show that each check can fail."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import TypeVar

from checks.history import Example, History, Label, Lookup, Outcome, Record, Snapshot
from checks.verify import CHECKS
from checks.verify.evidence import Evidence

T = TypeVar("T")
Fault = Callable[[History, Snapshot], None]

FAULTS: list[tuple[str, Fault]] = []


def list_undetected_faults(evidence: Evidence) -> Iterator[str]:
    for check in CHECKS.keys() - {check for check, _ in FAULTS}:
        yield f"no fault is planted for {check}"
    for check, plant in FAULTS:
        history, snapshot = _copy_containers(evidence.history), _copy_containers(evidence.snapshot)
        plant(history, snapshot)
        if not any(CHECKS[check](Evidence(history, snapshot))):
            yield f"{check} passes after {plant.__name__}"


def detected_by(check: str) -> Callable[[Fault], Fault]:
    def register(fault: Fault) -> Fault:
        FAULTS.append((check, fault))
        return fault

    return register


@detected_by("replies")
def refuse_valid_score(history: History, _: Snapshot) -> None:
    history.scores[0] = replace(history.scores[0], status=400)


@detected_by("records-durable")
def lose_record(history: History, snapshot: Snapshot) -> None:
    snapshot.lookups[history.scores[0].payment.request_id] = Lookup([], [], [])


@detected_by("records-authentic")
def alter_record(_: History, snapshot: Snapshot) -> None:
    record = _get_record(snapshot)
    snapshot.lookups[record.request_id] = Lookup(
        [replace(record, features=record.features[1:] + (("x", "1"),))], [], []
    )


@detected_by("labels-durable")
def lose_label(history: History, snapshot: Snapshot) -> None:
    snapshot.lookups[_get_label(history).request_id] = Lookup([], [], [])


@detected_by("labels-authentic")
def duplicate_label(history: History, snapshot: Snapshot) -> None:
    label = _get_label(history)
    snapshot.lookups[label.request_id] = Lookup([], [label, label], [])


@detected_by("batches-atomic")
def store_half_of_batch(history: History, snapshot: Snapshot) -> None:
    labels = (Label("half", "customer", 1, "fraud"), Label("half", "customer", 2, "fraud"))
    history.label_calls.append(replace(history.label_calls[0], status=503, labels=labels))
    snapshot.lookups["half"] = Lookup([], [labels[0]], [])


@detected_by("held-count")
def miscount_held_labels(_: History, snapshot: Snapshot) -> None:
    snapshot.held_label_count += 1


@detected_by("lookups-current")
def deny_joined_record(history: History, _: Snapshot) -> None:
    request_id = history.scores[0].payment.request_id
    history.lookup_reads.append(replace(history.lookup_reads[-1], request_id=request_id, lookup=Lookup([], [], [])))


@detected_by("cuts-immutable")
def change_cut(history: History, snapshot: Snapshot) -> None:
    cut = history.cut_reads[10].cut
    snapshot.cuts[cut.number] = replace(cut, time=0)


@detected_by("reads-monotonic")
def serve_earlier_cut(history: History, _: Snapshot) -> None:
    history.cut_reads[-1] = replace(history.cut_reads[-1], cut=history.cut_reads[0].cut)


@detected_by("clock")
def stop_clock(history: History, _: Snapshot) -> None:
    first = next(read for read in history.cut_reads if read.now is not None)
    history.cut_reads[-1] = replace(history.cut_reads[-1], now=first.now)


@detected_by("watermarks")
def advance_silent_feed(history: History, _: Snapshot) -> None:
    history.label_calls[:] = [call for call in history.label_calls if call.feed != ("customer", 0)]


@detected_by("frontiers")
def close_window_early(history: History, snapshot: Snapshot) -> None:
    cut = snapshot.cuts[snapshot.final_cut]
    snapshot.cuts[cut.number] = replace(cut, frontiers=cut.frontiers | {history.config.windows[0]: cut.time})


@detected_by("flush-frontiers")
def stall_frontiers(history: History, _: Snapshot) -> None:
    read = history.cut_reads[-1]
    history.cut_reads[-1] = replace(
        read, is_flush=True, cut=replace(read.cut, frontiers=history.cut_reads[0].cut.frontiers)
    )


@detected_by("attempts")
def carry_lower_attempt(_: History, snapshot: Snapshot) -> None:
    example = next(example for example in snapshot.changes if example.revision > 1 and example.record.attempt == 1)
    lowest = min(snapshot.lookups[example.record.request_id].records, key=lambda record: record.attempt)
    record = replace(lowest, event_time=example.record.event_time)
    snapshot.changes[:] = [
        replace(item, record=record) if item.key == example.key else item for item in snapshot.changes
    ]


@detected_by("emission")
def drop_example(_: History, snapshot: Snapshot) -> None:
    key = snapshot.changes[0].key
    snapshot.changes[:] = [example for example in snapshot.changes if example.key != key]


@detected_by("emission")
def add_example_for_retry(_: History, snapshot: Snapshot) -> None:
    example = snapshot.changes[0]
    snapshot.changes.insert(
        0, replace(example, record=replace(example.record, event_time=example.record.event_time + 1))
    )


@detected_by("revisions")
def emit_example_twice(_: History, snapshot: Snapshot) -> None:
    snapshot.changes.append(snapshot.changes[-1])


@detected_by("served-features")
def recompute_derived_features(_: History, snapshot: Snapshot) -> None:
    example = snapshot.changes[0]
    snapshot.changes[0] = replace(example, record=replace(example.record, derived_features=(("volume", "7.0"),)))


@detected_by("example-labels")
def miss_label(_: History, snapshot: Snapshot) -> None:
    example = _get_positive(snapshot)
    snapshot.changes[snapshot.changes.index(example)] = replace(example, outcome=Outcome(0, None, 1))


@detected_by("example-labels")
def let_watermark_overtake_label(_: History, snapshot: Snapshot) -> None:
    example = _get_positive(snapshot)
    index = snapshot.changes.index(example)
    late = replace(example, revision=2, cut=example.cut + 1)
    snapshot.changes[index : index + 1] = [replace(example, outcome=Outcome(0, None, 1)), late]


@detected_by("example-reads")
def export_positive_twice(history: History, _: Snapshot) -> None:
    read = next(read for read in history.example_reads if read.examples)
    history.example_reads.append(replace(read, examples=[*read.examples, read.examples[0]]))


@detected_by("manifests")
def skip_version(_: History, snapshot: Snapshot) -> None:
    del snapshot.manifests[1]


@detected_by("manifests")
def publish_incomplete_window(history: History, snapshot: Snapshot) -> None:
    history.manifest_reads.clear()
    snapshot.manifests[-1] = copy.deepcopy(snapshot.manifests[-1])
    snapshot.manifests[-1]["windows"][history.config.windows[0]]["completeness"] = 0.5


@detected_by("manifest-counts")
def count_positive_twice(history: History, snapshot: Snapshot) -> None:
    snapshot.manifests[-1] = copy.deepcopy(snapshot.manifests[-1])
    snapshot.manifests[-1]["windows"][history.config.windows[0]]["positive_count"] += 1


@detected_by("version-choice")
def serve_stale_version(history: History, _: Snapshot) -> None:
    call = max(history.scores, key=lambda call: call.payment.event_time)
    history.scores.append(replace(call, model_version=0))


@detected_by("version-choice")
def forget_served_version_in_outage(history: History, snapshot: Snapshot) -> None:
    serve_stale_version(history, snapshot)
    history.controller_outages.append((history.scores[-1].start, history.scores[-1].end))


@detected_by("retries")
def change_score_on_retry(history: History, _: Snapshot) -> None:
    call = history.scores[-1]
    history.scores.append(replace(call, start=call.end + 1, end=call.end + 2, score=0.5))


@detected_by("scores-reproducible")
def mix_versions(_: History, snapshot: Snapshot) -> None:
    snapshot.repeated_scores[_get_record(snapshot)] *= 1 + 2**-23


def _copy_containers(original: T) -> T:
    duplicate = copy.copy(original)
    vars(duplicate).update({name: copy.copy(value) for name, value in vars(original).items()})
    return duplicate


def _get_record(snapshot: Snapshot) -> Record:
    return next(lookup.records[0] for lookup in snapshot.lookups.values() if lookup.records)


def _get_label(history: History) -> Label:
    return next(call.labels[0] for call in history.label_calls if call.labels and call.status == 200)


def _get_positive(snapshot: Snapshot) -> Example:
    """Returns a first revision whose label is 1 because of its payment's only event."""
    return next(
        example
        for example in snapshot.changes
        if example.outcome.label
        and example.revision == 1
        and len(snapshot.lookups[example.record.request_id].labels) == 1
    )
