"""Rules 11 and 12: payments, aliases and labels arrive in any order, in rounds that a fault interrupts.

A flush ends each round, so its cut is known exactly, and is compared with a naive join.
"""

import random
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from checks.client import WRITE_TIMEOUT_SECONDS
from checks.config import Config
from checks.history import Label, Outcome, Payment
from checks.rules import compute_outcome
from checks.scenarios import bulk, faults
from checks.session import Session
from checks.values import DAY, HOUR

CONFIG = Config(speed=720, windows=("1d", "7d"))
PAYMENT_COUNT = 1500
ALIAS_COUNT = 2500
LABEL_COUNT = 8000
BATCH_SIZE = 10
THREAD_COUNT = 6
# Spreads a round's calls over its fault.
ROUND_SECONDS = 8


def get_alias(index: int) -> str:
    """Every fifth alias is spelled like a request id, which is another namespace."""
    return f"pay-{index}" if index % 5 == 0 else f"charge/é-{index}"


class AliasRun:
    """In `_alias_labels`, a label's `request_id` is its alias."""

    def __init__(self, session: Session, round_count: int) -> None:
        self._session = session
        self._client = session.client
        self._random = generator = random.Random(session.seed)
        self._time = self._client.get_now() - 30 * DAY
        self._payments: set[str] = set()
        self._id_labels: set[Label] = set()
        self._alias_labels: set[Label] = set()
        self._candidates: dict[str, dict[str, int]] = defaultdict(dict)
        """For each alias, the first round that sent each request id."""
        self._winners: dict[str, str] = {}
        self._outcomes: dict[tuple[int, str], dict[str, Outcome]] = {}
        # What is planned for the last index is never sent.
        self._calls: list[list[Callable[[], object]]] = [[] for _ in range(round_count + 1)]
        for index in range(PAYMENT_COUNT):
            generator.choice(self._calls).append(partial(self._send_payment, f"pay-{index}"))
        targets = {get_alias(index): self._draw_id() for index in range(ALIAS_COUNT)}
        pairs = [*targets.items(), *generator.sample(list(targets.items()), ALIAS_COUNT // 5)]
        pairs += [(generator.choice(list(targets)), self._draw_id()) for _ in range(ALIAS_COUNT // 4)]
        generator.shuffle(pairs)
        for offset in range(0, len(pairs), BATCH_SIZE):
            index = generator.randrange(round_count + 1)
            self._calls[index].append(partial(self._send_aliases, pairs[offset : offset + BATCH_SIZE], index))
        for _ in range(LABEL_COUNT // BATCH_SIZE):
            source = generator.choice(session.config.sources)
            labels = [self._draw_label(source.name, generator.choice(list(targets))) for _ in range(BATCH_SIZE)]
            equal_labels = [replace(label, request_id=targets[label.request_id]) for label in labels[:2]]
            generator.choice(self._calls).append(partial(self._send_labels, labels, []))
            generator.choice(self._calls).append(partial(self._send_labels, labels[-2:], equal_labels))

    def send_round(self, index: int) -> None:
        calls = self._calls[index]
        self._random.shuffle(calls)

        def send_call(call: Callable[[], object]) -> None:
            time.sleep(ROUND_SECONDS * THREAD_COUNT / len(calls))
            call()

        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(send_call, calls))
        self._client.send_heartbeats(self._time + 20 * DAY)

    def check_round(self) -> None:
        session, client = self._session, self._client
        cut = client.flush().number
        self._check_conflicts()
        events = self._resolve_labels()
        unresolved = [label for label in self._alias_labels if label.request_id not in self._winners]
        held_count = len(unresolved) + sum(len(labels) for name, labels in events.items() if name not in self._payments)
        session.expect_equal("held_label_count", client.get_status()["held_label_count"], held_count)
        for window in session.config.windows:
            self._outcomes[cut, window] = {
                name: compute_outcome(session.config, self._time, window, list(events[name])) for name in self._payments
            }
        self.check_examples()
        for name in map("pay-{}".format, range(PAYMENT_COUNT)):
            session.expect_equal("resolved labels", Counter(client.look_up(name).labels), Counter(events[name]))
        session.report.log(f"cut {cut}: {len(self._winners)} aliases, {held_count} held labels")

    def check_examples(self) -> None:
        """Reads the cut of every round so far."""
        for (cut, window), expected in self._outcomes.items():
            examples = self._client.read_examples(window, cut)
            actual = Counter((example.record.request_id, example.outcome) for example in examples)
            missing, extra = Counter(expected.items()) - actual, actual - Counter(expected.items())
            self._session.expect("examples", not missing and not extra, f"cut {cut} lacks {missing}, and has {extra}")

    def check_refusals(self) -> None:
        session, client = self._session, self._client
        valid = {"alias": "refused", "request_id": "pay-0"}
        for row, field_name in (
            (valid | {"alias": ""}, "alias"),
            (valid | {"alias": "é" * 65}, "alias"),
            (valid | {"request_id": 7}, "request_id"),
            ({"alias": "a"}, "request_id"),
        ):
            session.expect_error(
                str(row), client.call("POST", "/v1/aliases", {"aliases": [valid, row]}), 400, field_name
            )
        label = self._draw_label("customer", "refused")
        body = {"source": "customer", "labels": [label.to_json() | {"alias": "refused"}]}
        session.expect_error("a label with both keys", client.call("POST", "/v1/labels", body), 400, "alias")
        # It stays held, since no refused batch has stored its alias.
        self._send_labels([label], [])

    def _check_conflicts(self) -> None:
        rows = self._client.fetch("/v1/alias-conflicts").parse_lines()
        reported = {row["alias"]: row["request_id"] for row in rows}
        expected: Counter[tuple[str, str, str]] = Counter()
        for alias, rounds in self._candidates.items():
            winner = self._winners.setdefault(alias, reported.get(alias, next(iter(rounds))))
            self._session.expect("the first logged wins", rounds.get(winner) == min(rounds.values()), (alias, rounds))
            expected.update((alias, winner, other) for other in rounds if other != winner)
        actual = Counter((row["alias"], row["request_id"], row["rejected_request_id"]) for row in rows)
        self._session.expect("conflicts are reported", actual == expected, (expected - actual, actual - expected))

    def _resolve_labels(self) -> dict[str, set[Label]]:
        events: dict[str, set[Label]] = defaultdict(set)
        resolved = [label for label in self._alias_labels if label.request_id in self._winners]
        for label in [*self._id_labels, *(replace(row, request_id=self._winners[row.request_id]) for row in resolved)]:
            events[label.request_id].add(label)
        return events

    def _draw_id(self) -> str:
        return f"pay-{self._random.randrange(PAYMENT_COUNT)}"

    def _draw_label(self, source: str, alias: str) -> Label:
        # Few distinct times and revisions make ties frequent.
        label_time = self._time + self._random.choice([12 * HOUR, 4 * DAY, 9 * DAY])
        value = self._random.choice(["fraud", "legit", "declined", "withdrawn"])
        label_id = self._random.choice([None, "dispute-1", "dispute-2"])
        return Label(alias, source, label_time, value, self._random.randrange(2), label_id)

    def _send_payment(self, request_id: str) -> None:
        self._session.expect_equal("a score", self._client.score(Payment(request_id, self._time)).status, 200)
        self._payments.add(request_id)

    def _send_aliases(self, pairs: list[tuple[str, str]], round_index: int) -> None:
        self._post_batch("/v1/aliases", {"aliases": [{"alias": alias, "request_id": name} for alias, name in pairs]})
        for alias, request_id in pairs:
            self._candidates[alias].setdefault(request_id, round_index)

    def _send_labels(self, alias_labels: list[Label], id_labels: list[Label]) -> None:
        rows = [label.to_json() for label in alias_labels]
        for row in rows:
            row["alias"] = row.pop("request_id")
        rows += [label.to_json() for label in id_labels]
        self._post_batch("/v1/labels", {"source": alias_labels[0].source, "labels": rows})
        self._alias_labels.update(alias_labels)
        self._id_labels.update(id_labels)

    def _post_batch(self, path: str, body: object) -> None:
        reply = self._client.call("POST", path, body, timeout=WRITE_TIMEOUT_SECONDS)
        self._session.expect("a batch is accepted", reply.status == 200, reply)


def kill_joiner(session: Session, generator: random.Random) -> None:
    node = generator.choice(session.cluster.select("joiner"))
    session.cluster.kill([node])
    time.sleep(ROUND_SECONDS / 2)
    faults.restart(session, [node])


STEPS: Sequence[faults.Step] = (
    kill_joiner,
    faults.pause_briefly,
    bulk.wipe_zone,
    bulk.crash_every_node,
    faults.crash_randomly,
)


def run_aliases(session: Session) -> None:
    run, generator = AliasRun(session, len(STEPS)), random.Random(session.seed)
    run.check_refusals()
    for index, step in enumerate(STEPS):
        session.report.log(step.__name__)
        with ThreadPoolExecutor(1) as pool:
            sender = pool.submit(run.send_round, index)
            time.sleep(ROUND_SECONDS / 4)
            step(session, generator)
            sender.result()
        run.check_round()
    bulk.wait_until_checkpointed(session, generator)
    bulk.crash_every_node(session, generator)
    run.check_round()
