"""A backfill that is large enough for sealed blocks and merged indexes, with a fault after each part of it.

A flush ends each part, so the examples of its cut are known exactly, and a naive join replaces the checks of a history.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from checks.client import CheckAbortedError, get_lookup_path, require_success
from checks.history import Cut, Example, Label, Lookup, Payment, ScoreCall
from checks.rules import compute_outcome
from checks.scenarios.faults import Step, restart, wait_for_checkpoint, wait_until_replicated
from checks.session import Session
from checks.values import DAY

PAYMENT_COUNT = 240_000
SPAN_MS = 100 * DAY
BATCH_SIZE = 500
LOOKUP_COUNT = 1500
# Each part sends this many distinct label events for each of these payments, and attempts once it has been sent.
HOT_INDEXES = range(7, PAYMENT_COUNT, PAYMENT_COUNT // 8)
HOT_EVENT_COUNT = 80


@dataclass(frozen=True)
class ExpectedState:
    cut: Cut
    payments: dict[str, Payment]
    """The highest attempt of each id."""
    labels: dict[str, frozenset[Label]]


class Backfill:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._random = random.Random(session.seed)
        self._start = session.client.get_now() - SPAN_MS
        self._payments: dict[str, Payment] = {}
        self._labels: dict[str, frozenset[Label]] = defaultdict(frozenset)

    def send_part(self, indexes: range) -> ExpectedState:
        """Sends new payments, retries and attempts of earlier ones, and labels for earlier, new and later ones."""
        client, generator = self._session.client, self._random
        earlier = generator.sample(list(self._payments.values()), len(self._payments) // 50)
        attempts = [replace(row, features={"amount": 1.0}, attempt=row.attempt + 1) for row in earlier[::2]]
        payments = [*map(self._create_payment, indexes), *earlier[1::2], *attempts, *self._create_hot_attempts()]
        labelled = generator.sample(range(PAYMENT_COUNT), len(indexes) // 5) + [*HOT_INDEXES] * HOT_EVENT_COUNT
        generator.shuffle(labelled)
        watermark = self._get_event_time(indexes.stop) - 1
        self._send_labels([label for index in labelled[::2] for label in self._create_labels(index)])
        batches = [payments[offset : offset + BATCH_SIZE] for offset in range(0, len(payments), BATCH_SIZE)]
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(client.score_batch, batches))
        self._send_labels([label for index in labelled[1::2] for label in self._create_labels(index)])
        self._payments |= {payment.request_id: payment for payment in payments}
        client.send_heartbeats(watermark)
        return ExpectedState(client.flush(), dict(self._payments), dict(self._labels))

    def _get_event_time(self, index: int) -> int:
        return self._start + index * SPAN_MS // PAYMENT_COUNT

    def _create_payment(self, index: int) -> Payment:
        generator = self._random
        features = {
            "amount": round(generator.lognormvariate(3, 1), 2),
            "ratio": generator.choice([None, generator.random()]),
            "count": generator.getrandbits(generator.choice([4, 63])) * generator.choice([1, -1]),
            "present": generator.random() < 0.2,
            "country": generator.choice(["DE", "", "日本", f"rare-{index}"]),
        }
        merchant_id = "hot" if generator.random() < 0.15 else f"merchant-{int(generator.paretovariate(0.3))}"
        return Payment(f"bulk-{index}", self._get_event_time(index), merchant_id, features)

    def _create_hot_attempts(self) -> list[Payment]:
        return [
            replace(payment, features={"amount": float(step)}, attempt=payment.attempt + step)
            for index in HOT_INDEXES
            if (payment := self._payments.get(f"bulk-{index}"))
            for step in range(1, HOT_EVENT_COUNT + 1)
        ]

    def _create_labels(self, index: int) -> list[Label]:
        generator, config = self._random, self._session.config
        source = generator.choice(config.sources)
        label_time = self._get_event_time(index) + source.min_delay_ms + int(generator.expovariate(1 / (5 * DAY)))
        value = generator.choice(["fraud", "legit", "declined"])
        label = Label(f"bulk-{index}", source.name, label_time, value, generator.randrange(2))
        return [label] * generator.choice([1, 1, 2]) if label_time < self._start + SPAN_MS else []

    def _send_labels(self, labels: list[Label]) -> None:
        for source in self._session.config.sources:
            batch = [label for label in labels if label.source == source.name]
            require_success("/v1/labels", self._session.client.send_labels((source.name, 0), batch))
        for label in labels:
            self._labels[label.request_id] |= {label}


def create_bulk_run(steps: Sequence[Step]) -> Callable[[Session], None]:
    def run(session: Session) -> None:
        client, backfill, generator = session.client, Backfill(session), random.Random(session.seed)
        part_size, states = PAYMENT_COUNT // len(steps), []
        for index, step in enumerate(steps):
            states.append(backfill.send_part(range(index * part_size, (index + 1) * part_size)))
            session.report.log(f"{step.__name__} after {len(states[-1].payments)} payments")
            step(session, generator)
        calls: dict[str, list[ScoreCall]] = defaultdict(list)
        for call in client.history.scores:
            calls[call.payment.request_id].append(call)
        short, long = session.config.windows
        for state, window, url in (
            (states[-1], short, client.grpc_urls[0]),
            (states[-1], long, client.urls[1]),
            (states[1], short, client.urls[2]),
        ):
            check_export(session, state, window, url, calls)
        check_lookups(session, states[-1], generator)

    return run


def wait_until_checkpointed(session: Session, _: random.Random) -> None:
    wait_for_checkpoint(session, session.client.flush().number)


def crash_every_node(session: Session, _: random.Random) -> None:
    session.cluster.kill(session.cluster.nodes)
    restart(session, session.cluster.nodes)


def wipe_zone(session: Session, generator: random.Random) -> None:
    cluster = session.cluster
    nodes = cluster.select(zone=generator.choice(cluster.list_zones()))
    wait_until_replicated(session)
    cluster.kill(nodes)
    cluster.wipe(nodes)
    restart(session, nodes)
    wait_until_replicated(session)


def check_export(
    session: Session, state: ExpectedState, window: str, url: str, calls: dict[str, list[ScoreCall]]
) -> None:
    examples = session.client.read_examples(window, state.cut.number, url=url, timeout=120)
    session.client.history.example_reads.clear()
    session.report.log(f"{url} served {len(examples)} examples of {window} at cut {state.cut.number}")
    for difference in list_differences(session, state, window, examples, calls):
        session.report.add_violation("bulk examples", difference)
    if not examples:
        raise CheckAbortedError(f"{url} served no example of {window} at cut {state.cut.number}")
    altered = replace(examples[0], outcome=replace(examples[0].outcome, label=1 - examples[0].outcome.label))
    is_detected = any(list_differences(session, state, window, [altered, *examples[1:]], calls))
    session.expect("a planted fault is not detected", is_detected, "an inverted label")


def list_differences(
    session: Session, state: ExpectedState, window: str, examples: list[Example], calls: dict[str, list[ScoreCall]]
) -> Iterator[str]:
    frontier = state.cut.frontiers[window] or 0
    missing = {request_id: payment for request_id, payment in state.payments.items() if payment.event_time <= frontier}
    for example in examples:
        record = example.record
        if (payment := missing.pop(record.request_id, None)) is None:
            yield f"{example} is repeated, or has no prediction at or before the frontier"
            continue
        labels = list(state.labels.get(record.request_id, ()))
        if not record.matches(payment):
            yield f"{example} does not carry {payment}"
        if example.outcome != compute_outcome(session.config, payment.event_time, window, labels):
            yield f"{example} does not follow from {labels}"
        # A call that failed may have logged an answer that no client saw.
        answer = (record.score, record.model_version)
        if not any(
            call.status != 200 or (call.score, call.model_version) == answer for call in calls[record.request_id]
        ):
            yield f"{example} has a score that no call got"
    for payment in missing.values():
        yield f"{window} at cut {state.cut.number} has no example of {payment}"


def check_lookups(session: Session, state: ExpectedState, generator: random.Random) -> None:
    client = session.client
    for index in sorted([*generator.sample(range(len(state.payments)), LOOKUP_COUNT), *HOT_INDEXES]):
        request_id = f"bulk-{index}"
        document = client.fetch(get_lookup_path(request_id)).parse_json()
        lookup, payment = Lookup.parse(request_id, document), state.payments[request_id]
        attempts = {record.attempt for record in lookup.records}
        session.expect_equal("bulk records", attempts, set(range(payment.attempt + 1)))
        session.expect_equal("bulk labels", Counter(lookup.labels), Counter(state.labels.get(request_id, ())))
        for row in document["records"]:
            score = client.fetch(f"/v1/models/{row['model_version']}/score", row).parse_json()["score"]
            session.expect_equal("bulk scores are reproducible", score, row["score"])
