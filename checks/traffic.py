"""Live load: payments with retries, label feeds with honest watermarks, and readers."""

import heapq
import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from typing import Generic, Self, TypeVar

from checks.client import Client
from checks.config import Feed
from checks.history import Label, Payment
from checks.values import HOUR, MINUTE, parse_duration

T = TypeVar("T")

SCORING_THREAD_COUNT = 24
FEED_PERIOD_SECONDS = 0.25
READ_TIMEOUT_SECONDS = 3


class Schedule(Generic[T]):
    """Items by due time. The caller holds a lock."""

    def __init__(self) -> None:
        self._heap: list[tuple[int, int, T]] = []
        self._counter = itertools.count()

    def add(self, due_time: int, item: T) -> None:
        heapq.heappush(self._heap, (due_time, next(self._counter), item))

    def take_due(self, now: int) -> list[T]:
        items = []
        while self._heap and self._heap[0][0] <= now:
            items.append(heapq.heappop(self._heap)[2])
        return items


class Traffic:
    """Runs while it is entered. On exit, every write that it began has been acknowledged."""

    def __init__(self, client: Client, rate: int, seed: int) -> None:
        self._client = client
        self._rate = rate
        self._random = random.Random(seed)
        self._payment_count = 0
        self._wall_second_ms = 1000 * client.config.clock_speed
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._payments: Schedule[Payment] = Schedule()
        self._labels: dict[Feed, Schedule[Label]] = {feed: Schedule() for feed in client.config.list_feeds()}
        self._pool = ThreadPoolExecutor(SCORING_THREAD_COUNT + len(self._labels) + 3)
        self._scoring_slots = threading.Semaphore(SCORING_THREAD_COUNT)
        self._futures: list[Future[None]] = []

    def __enter__(self) -> Self:
        self._start_loop(1 / self._rate, self._send_payments)
        self._start_loop(0.2, self._read)
        self._start_loop(1.5, self._flush)
        for feed in self._labels:
            self._start_loop(FEED_PERIOD_SECONDS, self._create_feed_sender(feed))
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        # The first future is the loop that adds the others.
        for future in self._futures:
            future.result()
        self._pool.shutdown()

    def _start_loop(self, period_seconds: float, action: Callable[[], None]) -> None:
        def run() -> None:
            while not self._stopped.wait(period_seconds):
                action()

        self._futures.append(self._pool.submit(run))

    def _send_payments(self) -> None:
        def score(payments: list[Payment]) -> None:
            try:
                if len(payments) > 1 and self._client.grpc_urls:
                    self._client.score_batch(payments)
                else:
                    for payment in payments:
                        self._client.score(payment)
            finally:
                self._scoring_slots.release()

        with self._lock:
            now = self._client.get_now()
            self._plan_payment(now)
            due = self._payments.take_due(now)
        # The payments that fall due together are one gRPC batch.
        if due:
            self._scoring_slots.acquire()
            self._futures.append(self._pool.submit(score, due))

    def _plan_payment(self, now: int) -> None:
        generator = self._random
        self._payment_count += 1
        is_risky = generator.random() < 0.2
        features = {
            "amount": generator.lognormvariate(4 if is_risky else 3, 1),
            "ratio": generator.choice([None, generator.random()]),
            "count": generator.getrandbits(64) - 2**63,
            "present": is_risky,
            "country": generator.choice(["DE", "FR", "日本"]),
        }
        merchant_id = "hot" if generator.random() < 0.15 else f"merchant-{int(generator.paretovariate(0.5))}"
        payment = Payment(f"payment-{self._payment_count}", now, merchant_id, features)
        # A delayed payment arrives after its labels; one that is never sent leaves them held.
        if generator.random() < 0.99:
            self._payments.add(now + (self._draw_wall_delay(4) if generator.random() < 0.1 else 0), payment)
        if generator.random() < 0.15:
            self._payments.add(now + self._draw_wall_delay(16), payment)
        if generator.random() < 0.03:
            attempt = replace(payment, features=features | {"amount": 1.0}, attempt=1, event_time=now - MINUTE)
            self._payments.add(now + self._draw_wall_delay(8), attempt)
        self._plan_labels(payment, generator.random() < (0.3 if is_risky else 0.03))

    def _plan_labels(self, payment: Payment, is_fraud: bool) -> None:
        generator, config = self._random, self._client.config
        for source in config.sources:
            if generator.random() > (0.6 if is_fraud else 0.05):
                continue
            feed = (source.name, generator.randrange(source.partition_count))
            label_time = payment.event_time + 1 + source.min_delay_ms
            label_time += int(generator.expovariate(1 / (HOUR + source.min_delay_ms)))
            value = "fraud" if is_fraud else generator.choice(["legit", "legit", "declined"])
            labels = [Label(payment.request_id, source.name, label_time, value)]
            if generator.random() < 0.15:
                label_time += generator.randrange(parse_duration(config.windows[-1]))
                labels.append(Label(payment.request_id, source.name, label_time, "legit" if is_fraud else "fraud", 1))
            for label in labels:
                self._labels[feed].add(label.label_time, label)
                if generator.random() < 0.1:
                    self._labels[feed].add(label.label_time + self._draw_wall_delay(10), label)

    def _draw_wall_delay(self, limit_seconds: int) -> int:
        return self._random.randrange(limit_seconds * self._wall_second_ms)

    def _create_feed_sender(self, feed: Feed) -> Callable[[], None]:
        def send() -> None:
            with self._lock:
                now = self._client.get_now()
                labels = self._labels[feed].take_due(now)
            # Separate calls go to separate scorers, where the watermark could overtake the labels.
            if labels:
                self._client.send_labels(feed, labels)
            self._client.send_labels(feed, [], now)

        return send

    def _flush(self) -> None:
        self._client.try_flush(self._client.choose_url(allow_grpc=True), READ_TIMEOUT_SECONDS)

    def _read(self) -> None:
        client, generator = self._client, random.Random(self._payment_count)
        url, any_url = generator.choice(client.urls), generator.choice(client.urls + client.grpc_urls)
        client.try_get_status(any_url, READ_TIMEOUT_SECONDS)
        request_id = f"payment-{max(1, self._payment_count - int(generator.expovariate(0.002)))}"
        client.look_up(request_id, url, READ_TIMEOUT_SECONDS)
        if generator.random() < 0.3 and client.history.cut_reads:
            cut = generator.choice(client.history.cut_reads[-20:]).cut
            window = generator.choice(client.config.windows)
            from_time = (cut.frontiers[window] or 0) - 5 * self._wall_second_ms
            client.read_examples(window, cut.number, from_time, any_url, READ_TIMEOUT_SECONDS)
            newest = client.history.manifest_reads[-1]["version"] if client.history.manifest_reads else 0
            client.list_manifests(max(0, newest - 2), url, READ_TIMEOUT_SECONDS)
