"""Rule 14, from its text alone: every aggregate in every reply, while a node is killed and another is paused."""

import bisect
import contextlib
import math
import random
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate

from checks.client import get_lookup_path, require_success
from checks.cluster import Node
from checks.config import Aggregate, Config
from checks.history import Label
from checks.reply import Reply
from checks.scenarios.faults import restart, wait_until_replicated
from checks.session import Session
from checks.values import SECOND, Json, format_time, parse_duration

# A minute lasts a second. The hot merchant is a large key, and every other key is small.
CONFIG = Config(
    speed=60,
    windows=("1h",),
    aggregates=(
        Aggregate("card_count", "count", "count", "30m"),
        Aggregate("card_sum", "count", "sum", "5m", "amount"),
        Aggregate("card_mean", "count", "mean", "30m", "ratio"),
        Aggregate("card_max", "count", "max", "5m", "amount"),
        Aggregate("card_ratio", "count", "ratio_to_mean", "30m", "amount"),
        Aggregate("card_merchants", "count", "distinct_count", "30m", "merchant_id"),
        Aggregate("card_frauds", "count", "fraud_count", "30m"),
        Aggregate("merchant_count", "merchant_id", "count", "10m"),
        Aggregate("merchant_sum", "merchant_id", "sum", "10m", "amount"),
        Aggregate("merchant_cards", "merchant_id", "distinct_count", "10m", "count"),
        Aggregate("merchant_frauds", "merchant_id", "fraud_count", "10m"),
    ),
)
COUNT_NAMES = {"count": "card_count", "merchant_id": "merchant_count"}
"""For each key, an aggregate that is missing only if the key's values are."""
SENDER_COUNT = 6
SEND_DELAY_SECONDS = 0.04
CARD_COUNT = 100
APPLY_SECONDS = 5
LARGE_KEY_COUNT = 256
LARGE_KEY_SLACK_SECONDS = 1


@dataclass(frozen=True)
class Call:
    url: str
    start: float
    end: float
    values: Json | None
    """The reply's `derived_features`, or None if the call failed."""


@dataclass(frozen=True)
class SentLabel:
    label_time: int
    start: float
    end: float


@dataclass
class Prediction:
    request_id: str
    event_time: int
    inputs: Json
    """The features, and `merchant_id`."""
    calls: list[Call] = field(default_factory=list)
    labels: list[SentLabel] = field(default_factory=list)
    """A fraud label, and then perhaps its reversal."""


class AggregateRun:
    """Records traffic, and when its values may be missing."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.added_spans: dict[Aggregate, tuple[float, float]] = {}
        """For each aggregate that the configuration lacks, the time in which it must be present."""
        self._applied_times: list[tuple[float, float]] = []
        """Pairs of times: what was acknowledged before the first has been applied at the second."""
        self._exemptions: list[tuple[list[str], float, float]] = []
        self._predictions: list[Prediction] = []
        self._sender_count = 0

    @contextlib.contextmanager
    def send_traffic(self) -> Iterator[None]:
        stopped, indexes = threading.Event(), range(self._sender_count, self._sender_count + SENDER_COUNT)
        self._sender_count += SENDER_COUNT
        wait_until_replicated(self.session)
        with ThreadPoolExecutor(SENDER_COUNT) as pool:
            senders = [pool.submit(send_payments, self.session, index, stopped) for index in indexes]
            try:
                time.sleep(5)
                self.apply_cuts()
                yield
            finally:
                stopped.set()
        self._predictions += [row for sender in senders for row in sender.result()]

    def apply_cuts(self) -> None:
        wait_until_replicated(self.session)
        start = time.monotonic()
        self.session.client.flush()
        time.sleep(APPLY_SECONDS)
        self._applied_times.append((start, time.monotonic()))
        time.sleep(3)

    @contextlib.contextmanager
    def allow_missing(self, nodes: list[Node]) -> Iterator[None]:
        """Exempts the calls to `nodes` that overlap the block from having values."""
        start = time.monotonic()
        yield
        self._exemptions.append(([node.http_url for node in nodes], start, time.monotonic()))

    def check_calls(self) -> None:
        predictions = sorted(self._predictions, key=lambda row: row.event_time)
        for prediction in predictions:
            for call in prediction.calls:
                is_exempt = any(
                    call.url in urls and call.start < end and call.end > start for urls, start, end in self._exemptions
                )
                if call.values is not None and not is_exempt:
                    present = {key: name in call.values for key, name in COUNT_NAMES.items()}
                    expected = {key: key in prediction.inputs for key in COUNT_NAMES}
                    self.session.expect("only a missing key makes values missing", present == expected, prediction)
        spans = dict.fromkeys(self.session.config.aggregates, (-math.inf, math.inf)) | self.added_spans
        check_values(self.session, predictions, self._applied_times, spans)
        check_records(self.session, predictions[::10])


def run_aggregates(session: Session) -> None:
    cluster, run = session.cluster, AggregateRun(session)
    killed, paused = cluster.nodes[0], cluster.nodes[1]
    with run.send_traffic():
        cluster.kill([killed])
        time.sleep(6)
        restart(session, [killed])
        run.apply_cuts()
        with run.allow_missing([paused]):
            cluster.send_signal([paused], signal.SIGSTOP)
            time.sleep(6)
            cluster.send_signal([paused], signal.SIGCONT)
        run.apply_cuts()
    run.check_calls()


def send_payments(session: Session, index: int, stopped: threading.Event) -> list[Prediction]:
    client, generator = session.client, random.Random(f"{session.seed}-{index}")
    predictions: list[Prediction] = []
    while not stopped.wait(generator.uniform(0, 2 * SEND_DELAY_SECONDS)):
        features = {"count": generator.randrange(CARD_COUNT), "amount": generator.randint(1, 999), "ratio": 0.1 * index}
        inputs: Json = {name: value for name, value in features.items() if generator.random() > 0.05}
        inputs["merchant_id"] = "hot" if generator.random() < 0.5 else f"m{generator.randrange(30)}"
        prediction = Prediction(f"p{index}-{len(predictions)}", client.get_now() - generator.randrange(9000), inputs)
        for _ in range(2 if generator.random() < 0.2 else 1):
            score_payment(session, prediction)
        predictions.append(prediction)
        labelled = generator.choice(predictions[-100:])
        if len(labelled.labels) < 2 and generator.random() < (0.5 if labelled.labels else 0.1):
            label_time, start, revision = client.get_now(), time.monotonic(), len(labelled.labels)
            client.send_label(
                Label(labelled.request_id, "customer", label_time, ("fraud", "legit")[revision], revision)
            )
            labelled.labels.append(SentLabel(label_time, start, time.monotonic()))
    return predictions


def score_payment(session: Session, prediction: Prediction) -> None:
    def record_call(url: str, start: float, end: float, reply: Reply) -> None:
        values = reply.parse_json()["derived_features"] if reply.status == 200 else None
        prediction.calls.append(Call(url, start, end, values))

    body = {
        "request_id": prediction.request_id,
        "event_time": format_time(prediction.event_time),
        "merchant_id": prediction.inputs["merchant_id"],
        "features": {name: value for name, value in prediction.inputs.items() if name != "merchant_id"},
        "return_derived_features": True,
    }
    require_success("/v1/score", session.client.call("POST", "/v1/score", body, timeout=1, record=record_call))


def check_values(
    session: Session,
    predictions: list[Prediction],
    applied_times: list[tuple[float, float]],
    spans: dict[Aggregate, tuple[float, float]],
) -> None:
    checked_count = exact_count = 0
    for aggregate, (active_from, active_until) in spans.items():
        rows_by_key = defaultdict(list)
        for prediction in predictions:
            if aggregate.key in prediction.inputs:
                rows_by_key[prediction.inputs[aggregate.key]].append(prediction)
        longest_ms = max(parse_duration(item.window) for item in CONFIG.aggregates if item.key == aggregate.key)
        for rows in rows_by_key.values():
            pairs = zip(rows, rows[LARGE_KEY_COUNT:], strict=False)
            is_large = any(last.event_time - first.event_time < longest_ms for first, last in pairs)
            others = [row for row in rows if row.labels] if aggregate.function == "fraud_count" else rows
            for row, call in ((item, call) for item in rows for call in item.calls):
                if call.values is None or COUNT_NAMES[aggregate.key] not in call.values:
                    continue
                if aggregate.name not in call.values and (call.start < active_from or call.end > active_until):
                    continue
                applied_until = max((start for start, end in applied_times if end < call.start), default=-math.inf)
                required, optional = select_rows(aggregate, others, row, call, applied_until, is_large)
                value = call.values.get(aggregate.name)
                session.expect(
                    f"{aggregate.name} follows rule 14",
                    is_allowed(aggregate, value, row, required, optional, 1e-4 if is_large else 1e-5),
                    f"{row.request_id} got {value}; {len(required)} predictions must count, and {len(optional)} may",
                )
                checked_count += 1
                exact_count += not optional
    session.expect("most values have one right answer", exact_count > checked_count / 2, (exact_count, checked_count))
    session.report.log(f"checked {checked_count} values of {len(predictions)} predictions, {exact_count} exactly")


def select_rows(
    aggregate: Aggregate, rows: list[Prediction], own: Prediction, call: Call, applied_until: float, is_large: bool
) -> tuple[list[Prediction], list[Prediction]]:
    """Returns the other predictions that must count in `call`, and those that may."""
    window_ms, slack_seconds = parse_duration(aggregate.window), LARGE_KEY_SLACK_SECONDS if is_large else 0
    from_time, to_time = own.event_time - window_ms, own.event_time
    min_time = from_time - (window_ms // 30 if is_large else 0)
    max_time = to_time + slack_seconds * SECOND * CONFIG.clock_speed

    def classify_payment(row: Prediction) -> tuple[bool, bool]:
        is_fresh = any(
            earlier.values is not None
            and (
                earlier.end < applied_until
                or (COUNT_NAMES[aggregate.key] in earlier.values and earlier.end < call.start - slack_seconds)
            )
            for earlier in row.calls
        )
        return is_fresh and from_time < row.event_time <= to_time, row.calls[0].start < call.end

    def classify_fraud(row: Prediction) -> tuple[bool, bool]:
        fraud, *reversals = row.labels
        must_count = fraud.end < applied_until and from_time < fraud.label_time <= to_time
        may_count = fraud.start < call.end and min_time < fraud.label_time <= max_time
        return (
            must_count and not any(label.label_time <= max_time for label in reversals),
            may_count and not any(label.end < applied_until and label.label_time <= to_time for label in reversals),
        )

    classify: Callable[[Prediction], tuple[bool, bool]]
    if aggregate.function == "fraud_count":
        classify, candidates = classify_fraud, rows
    else:
        first, last = (bisect.bisect(rows, bound, key=lambda row: row.event_time) for bound in (min_time, max_time))
        classify, candidates = classify_payment, rows[first:last]
    classified = [(row, *classify(row)) for row in candidates if row is not own]
    return [row for row, must, _ in classified if must], [row for row, must, may in classified if may and not must]


def is_allowed(
    aggregate: Aggregate,
    value: float | None,
    own: Prediction,
    required_rows: list[Prediction],
    optional_rows: list[Prediction],
    relative_error: float,
) -> bool:
    """Returns whether `value` lies between the extremes that the optional rows allow. No input is negative."""
    feature = aggregate.feature or "merchant_id"
    required = [row.inputs[feature] for row in required_rows if feature in row.inputs]
    optional = sorted(row.inputs[feature] for row in optional_rows if feature in row.inputs)
    results: list[float | None]
    if aggregate.function in ("count", "fraud_count"):
        results, relative_error = [len(required), len(required + optional)], 0
    elif aggregate.function == "distinct_count":
        results = [len(set(required)), len(set(required + optional))]
        relative_error = 0.05 if len(set(required + optional)) > 64 else 0
    elif aggregate.function == "sum":
        results = [sum(required), sum(required + optional)]
    elif aggregate.function == "max":
        results = [max(required + added, default=None) for added in ([], optional[:1], optional)]
    else:
        results = [
            total / count if count else None
            for added in (optional, optional[::-1])
            for count, total in enumerate(accumulate(added, initial=sum(required)), len(required))
        ]
        if aggregate.function == "ratio_to_mean":
            results = [own.inputs[feature] / mean if mean and feature in own.inputs else None for mean in results]
    if value is None:
        return None in results
    numbers = [result for result in results if result is not None]
    return bool(numbers) and min(numbers) * (1 - relative_error) <= value <= max(numbers) * (1 + relative_error)


def check_records(session: Session, predictions: list[Prediction]) -> None:
    session.client.flush()
    for prediction in predictions:
        records = session.client.fetch(get_lookup_path(prediction.request_id)).parse_json()["records"]
        logged = [record["derived_features"] for record in records]
        is_logged = all(call.values in logged for call in prediction.calls if call.values is not None)
        session.expect("each reply's derived_features are logged", is_logged, (prediction, logged))
