"""Rules 3 to 5 of docs/semantics.md, written from that text alone."""

from collections.abc import Iterable, Sequence

from checks.config import Config
from checks.history import Label, Outcome
from checks.values import DAY, parse_duration

NO_LABEL = Outcome(0, None, 1)

_TIE_RANKS = {"withdrawn": 0, "declined": 1, "legit": 2, "fraud": 3}


def find_attempt_owner(prediction_times: Iterable[int], event_time: int, dedupe_window_ms: int) -> int | None:
    """Returns the time of the prediction that a record at `event_time` is an attempt of."""
    return min((time for time in prediction_times if abs(time - event_time) <= dedupe_window_ms), default=None)


def find_label_owner(prediction_times: Sequence[int], event: Label, dedupe_window_ms: int) -> int | None:
    """Returns the time of the prediction that has `event`, or None if it is held."""
    if event.event_time is not None:
        return event.event_time if event.event_time in prediction_times else None
    max_time = event.label_time + max(2 * DAY, dedupe_window_ms)
    earliest = min((time for time in prediction_times if time <= max_time), default=None)
    return max((time for time in prediction_times if time <= event.label_time), default=earliest)


def resolve_value(events: Sequence[Label], event_time: int, window_ms: int) -> str:
    """Returns the value of one label in a window, or `withdrawn` if it has none there."""
    value = max(events, key=lambda event: (event.revision, event.label_time, _TIE_RANKS[event.value])).value
    is_in_window = any(
        event.label_time <= event_time + window_ms
        for event in events
        if (value != "fraud" or event.value == "fraud") and (window_ms >= DAY or not event.date_only)
    )
    return value if is_in_window else "withdrawn"


def compute_outcome(config: Config, event_time: int, window: str, events: Sequence[Label]) -> Outcome:
    for source in reversed(config.sources):
        if source_events := [event for event in events if event.source == source.name]:
            label_ids = {event.label_id for event in source_events} - {None} or {None}
            labels = [[event for event in source_events if event.label_id in (None, name)] for name in label_ids]
            values = [resolve_value(label, event_time, parse_duration(window)) for label in labels]
            if (value := max(values, key=_TIE_RANKS.__getitem__)) != "withdrawn":
                return Outcome(int(value == "fraud"), source.name, int(value != "declined"))
    return NO_LABEL
