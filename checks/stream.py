"""A stationary stream of payments with delayed labels, sent in steps of event time."""

import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from checks.client import Client, require_success
from checks.config import Feed
from checks.history import Cut, Label, Payment
from checks.traffic import Schedule
from checks.values import HOUR, Json

STEP_MS = 12 * HOUR


@dataclass(frozen=True)
class PlannedLabel:
    feed: Feed
    delay_ms: int
    value: str
    revision: int = 0


Population = Callable[[random.Random], tuple[Json, list[PlannedLabel]]]
"""Draws one payment's features and labels."""

ScoreHandler = Callable[[Payment, Json, list[PlannedLabel]], list[PlannedLabel]]
"""Returns the labels to send for a payment, given its reply and the labels that were drawn."""


class SteppedStream:
    """From a `start` in the past it backfills at full speed; from the present it follows the cluster clock."""

    def __init__(
        self,
        client: Client,
        population: Population,
        start: int,
        payments_per_step: int,
        seed: int,
        handle_score: ScoreHandler = lambda _payment, _reply, labels: labels,
    ) -> None:
        self._handle_score = handle_score
        self.time = start
        self._client = client
        self._population = population
        self._payments_per_step = payments_per_step
        self._random = random.Random(seed)
        self._labels: dict[Feed, Schedule[Label]] = {feed: Schedule() for feed in client.config.list_feeds()}

    def advance(self, duration_ms: int, paused_feeds: Iterable[Feed] = ()) -> Cut:
        feeds = self._labels.keys() - set(paused_feeds)
        with ThreadPoolExecutor(12) as pool:
            for _ in range(duration_ms // STEP_MS):
                planned = [self._plan_payment(index) for index in range(self._payments_per_step)]
                self.time += STEP_MS
                time.sleep(max(0, self.time - self._client.get_now()) / 1000 / self._client.config.clock_speed)
                replies = pool.map(self._client.score, [payment for payment, _ in planned])
                for (payment, labels), reply in zip(planned, replies, strict=True):
                    answer = require_success("/v1/score", reply).parse_json()
                    self._schedule_labels(payment, self._handle_score(payment, answer, labels))
                list(pool.map(self._send_labels, feeds))
        return self._client.flush()

    def _plan_payment(self, index: int) -> tuple[Payment, list[PlannedLabel]]:
        features, labels = self._population(self._random)
        event_time = self.time + index * STEP_MS // self._payments_per_step
        payment = Payment(f"payment-{event_time}", event_time, f"merchant-{self._random.randrange(50)}", features)
        return payment, labels

    def _schedule_labels(self, payment: Payment, labels: list[PlannedLabel]) -> None:
        for plan in labels:
            label = Label(
                payment.request_id, plan.feed[0], payment.event_time + plan.delay_ms, plan.value, plan.revision
            )
            self._labels[plan.feed].add(label.label_time, label)

    def _send_labels(self, feed: Feed) -> None:
        watermark = self.time - 1
        require_success("/v1/labels", self._client.send_labels(feed, self._labels[feed].take_due(watermark), watermark))
