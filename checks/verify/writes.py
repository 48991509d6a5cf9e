"""Promise 1: every acknowledged write is kept, and nothing else appears."""

from collections.abc import Iterator

from checks.history import Call, Lookup, ScoreCall
from checks.reply import NO_REPLY
from checks.verify.evidence import Evidence


def check_replies(evidence: Evidence) -> Iterator[str]:
    """Every recorded call is valid, so it gets a well-formed 200, a 503 or no reply."""
    history = evidence.history
    calls: list[Call] = [*history.scores, *history.label_calls, *history.example_reads]
    calls += [read for read in history.lookup_reads if read.status != 404]
    for call in calls:
        if call.status not in (200, 503, NO_REPLY):
            yield f"unexpected status: {call}"
    for call in history.scores:
        if call.status == 200 and not (call.score is not None and 0 <= call.score <= 1):
            yield f"the score is not a probability: {call}"
    for call in history.label_calls:
        if call.status == 200 and call.accepted_count != len(call.labels):
            yield f"accepted_count is {call.accepted_count} for {len(call.labels)} labels"


def check_records_durable(evidence: Evidence) -> Iterator[str]:
    for call in evidence.history.scores:
        lookup = evidence.snapshot.lookups[call.payment.request_id]
        if call.status == 200 and not has_record(lookup, call):
            yield f"no record for {call}; found {lookup.records}"


def check_records_authentic(evidence: Evidence) -> Iterator[str]:
    for request_id, lookup in evidence.snapshot.lookups.items():
        if len(set(lookup.records)) != len(lookup.records):
            yield f"{request_id} lists a record twice"
        calls = evidence.score_calls.get(request_id, [])
        for record in lookup.records:
            if not any(call.may_be_stored and record.matches(call.payment) for call in calls):
                yield f"no client sent {record}"


def check_labels_durable(evidence: Evidence) -> Iterator[str]:
    for label, calls in evidence.label_calls.items():
        is_stored = label in evidence.snapshot.lookups[label.request_id].labels
        if not is_stored and any(call.status == 200 for call in calls):
            yield f"lost the acknowledged {label}"


def check_labels_authentic(evidence: Evidence) -> Iterator[str]:
    for request_id, lookup in evidence.snapshot.lookups.items():
        if len(set(lookup.labels)) != len(lookup.labels):
            yield f"{request_id} lists a label event twice"
        for label in lookup.labels:
            if not any(call.may_be_stored for call in evidence.label_calls.get(label, [])):
                yield f"no client sent {label}"


def check_batches_atomic(evidence: Evidence) -> Iterator[str]:
    """A batch without a reply is stored whole if any event that only it carried is stored."""
    lookups = evidence.snapshot.lookups
    for call in evidence.history.label_calls:
        stored = [label for label in call.labels if label in lookups[label.request_id].labels]
        if len(stored) < len(call.labels) and any(len(evidence.label_calls[label]) == 1 for label in stored):
            yield f"{len(stored)} of the {len(call.labels)} labels of a batch of {call.feed} are stored"


def check_lookups_current(evidence: Evidence) -> Iterator[str]:
    """A look-up during the run holds every write of each cut that was seen before it began, and only lasting ones."""
    for read in evidence.history.lookup_reads:
        if read.status not in (200, 404):
            continue
        seen_cut, final = evidence.seen_cuts.get_maximum(read.start), evidence.snapshot.lookups.get(read.request_id)
        final = final or Lookup([], [], [])
        if not (set(read.lookup.records) <= set(final.records) and set(read.lookup.labels) <= set(final.labels)):
            yield f"a later look-up lacks data of {read}"
        for record in set(final.records) - set(read.lookup.records):
            if evidence.get_record_range(record).latest <= seen_cut:
                yield f"after cut {seen_cut} was seen, {read} lacks {record}"
        for label in set(final.labels) - set(read.lookup.labels):
            if evidence.get_label_range(label).latest <= seen_cut:
                yield f"after cut {seen_cut} was seen, {read} lacks {label}"


def has_record(lookup: Lookup, call: ScoreCall) -> bool:
    return any(
        record.matches(call.payment) and (record.score, record.model_version) == (call.score, call.model_version)
        for record in lookup.records
    )
