"""A client that follows the contract's retry rule and records every call."""

import itertools
import time
from collections.abc import Callable, Iterable
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

from checks.config import Config, Feed
from checks.history import (
    Clock,
    Cut,
    CutRead,
    Example,
    ExampleRead,
    History,
    Label,
    LabelCall,
    Lookup,
    LookupRead,
    Payment,
    ScoreCall,
)
from checks.reply import Reply
from checks.transport import Transport
from checks.values import Json, format_time, parse_optional_time, parse_time

RETRY_SECONDS = 120
WRITE_TIMEOUT_SECONDS = 3

T = TypeVar("T")
Recorder = Callable[[str, float, float, Reply], None]


class CheckAbortedError(Exception):
    """The cluster did not give an answer that the rest of the scenario needs."""


def wait_until(description: str, timeout: float, get_value: Callable[[], T | None]) -> T:
    """Polls `get_value` until it returns a true value, and returns that."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise CheckAbortedError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(0.1)
    return value


class Client:
    """Calls that both protocols offer rotate over `urls` and `grpc_urls`, and the others over `urls`."""

    def __init__(
        self, config: Config, urls: list[str], grpc_urls: list[str], transport: Transport, skew_seconds: float
    ) -> None:
        self.config = config
        self.urls = urls
        self.grpc_urls = grpc_urls
        self.transport = transport
        self._call_counter = itertools.count()
        self._shunned_until: dict[str, float] = {}
        clocks = [self._read_clock(skew_seconds) for _ in range(6)]
        self.history = History(config, min(clocks, key=lambda clock: clock.end - clock.start))

    def get_now(self) -> int:
        """Returns a recent time that is not ahead of the cluster clock."""
        return self.history.clock.get_earliest(time.monotonic())

    def choose_url(self, allow_grpc: bool = False) -> str:
        now, candidates = time.monotonic(), self.urls + (self.grpc_urls if allow_grpc else [])
        urls = [url for url in candidates if self._shunned_until.get(url, 0) < now] or candidates
        return urls[next(self._call_counter) % len(urls)]

    def call(
        self,
        method: str,
        path: str,
        body: Any = None,
        url: str | None = None,
        timeout: float = 40,
        record: Recorder | None = None,
        allow_grpc: bool = False,
    ) -> Reply:
        """Calls `url` once, or without `url` any scorer until the reply is final."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            target, start = url or self.choose_url(allow_grpc), time.monotonic()
            reply = self.transport.call(target, method, path, body, timeout)
            end = time.monotonic()
            if record:
                record(target, start, end, reply)
            if url or not reply.is_retryable:
                return reply
            if end > deadline:
                raise CheckAbortedError(f"{method} {path} failed for {RETRY_SECONDS} s: {reply}")
            self._shunned_until[target] = end + 1
            time.sleep(0.1)

    def fetch(self, path: str, body: Any = None) -> Reply:
        """Like `call`, for a read that must succeed. A `body` selects POST."""
        return require_success(path, self.call("GET" if body is None else "POST", path, body))

    def score(self, payment: Payment, url: str | None = None, timeout: float = WRITE_TIMEOUT_SECONDS) -> Reply:
        def record(target: str, start: float, end: float, reply: Reply) -> None:
            self.history.scores.append(ScoreCall.parse(target, start, end, payment, reply))

        return self.call("POST", "/v1/score", payment.to_json(), url, timeout, record, allow_grpc=True)

    def score_batch(self, payments: list[Payment]) -> None:
        """Sends one gRPC batch, and then each row that may be retried by itself."""
        url, start = self.grpc_urls[next(self._call_counter) % len(self.grpc_urls)], time.monotonic()
        replies = self.transport.grpc.score_batch(url, [row.to_json() for row in payments], WRITE_TIMEOUT_SECONDS)
        end = time.monotonic()
        for payment, reply in zip(payments, replies, strict=True):
            self.history.scores.append(ScoreCall.parse(url, start, end, payment, reply))
            if reply.is_retryable:
                self.score(payment)

    def send_labels(
        self, feed: Feed, labels: Iterable[Label], watermark: int | None = None, url: str | None = None
    ) -> Reply:
        batch = tuple(labels)

        def record(target: str, start: float, end: float, reply: Reply) -> None:
            count = reply.parse_json()["accepted_count"] if reply.status == 200 else None
            self.history.label_calls.append(LabelCall(target, start, end, reply.status, feed, batch, watermark, count))

        body: Json = {"source": feed[0], "partition": feed[1], "labels": [label.to_json() for label in batch]}
        if watermark is not None:
            body["watermark"] = format_time(watermark)
        return self.call("POST", "/v1/labels", body, url, WRITE_TIMEOUT_SECONDS, record, allow_grpc=True)

    def send_label(self, label: Label) -> None:
        require_success("/v1/labels", self.send_labels((label.source, 0), [label]))

    def send_heartbeats(self, watermark: int, feeds: Iterable[Feed] | None = None) -> None:
        for feed in self.config.list_feeds() if feeds is None else feeds:
            require_success("/v1/labels", self.send_labels(feed, [], watermark))

    def try_flush(self, url: str | None = None, timeout: float = 40) -> Reply:
        return self.call(
            "POST", "/v1/flush", None, url, timeout, self._create_cut_recorder(is_flush=True), allow_grpc=True
        )

    def flush(self) -> Cut:
        return Cut.parse(require_success("/v1/flush", self.try_flush()).parse_json())

    def try_get_status(self, url: str | None = None, timeout: float = 5) -> Reply:
        return self.call(
            "GET", "/v1/status", None, url, timeout, self._create_cut_recorder(is_flush=False), allow_grpc=True
        )

    def get_status(self) -> Json:
        return require_success("/v1/status", self.try_get_status()).parse_json()

    def read_examples(
        self, window: str, cut: int, from_time: int | None = None, url: str | None = None, timeout: float = 40
    ) -> list[Example]:
        """Returns the examples. With `url`, a failed read returns none and is recorded with its status."""
        examples: list[Example] = []

        def record(target: str, start: float, end: float, reply: Reply) -> None:
            examples[:] = map(Example.parse, reply.parse_lines() if reply.status == 200 else [])
            read = ExampleRead(target, start, end, reply.status, window, cut, from_time, list(examples))
            self.history.example_reads.append(read)

        query = {"window": window, "cut": cut} | ({} if from_time is None else {"from_time": format_time(from_time)})
        self.call("GET", f"/v1/examples?{urlencode(query)}", None, url, timeout, record, allow_grpc=True)
        return examples

    def look_up(self, request_id: str, url: str | None = None, timeout: float = 40) -> Lookup:
        def record(target: str, start: float, end: float, reply: Reply) -> None:
            lookup = parse_lookup(request_id, reply)
            self.history.lookup_reads.append(LookupRead(target, start, end, reply.status, request_id, lookup))

        return parse_lookup(request_id, self.call("GET", get_lookup_path(request_id), None, url, timeout, record))

    def list_manifests(self, after_version: int = 0, url: str | None = None, timeout: float = 40) -> list[Json]:
        reply = self.call("GET", f"/v1/models?after_version={after_version}", None, url, timeout)
        manifests: list[Json] = reply.parse_json()["models"] if reply.status == 200 else []
        self.history.manifest_reads += manifests
        return manifests

    def find_manifest(self, window: str, cut: Cut) -> Json | None:
        """Returns the first manifest whose frontier of `window` has reached that of `cut`."""
        for manifest in self.list_manifests():
            frontier = manifest["windows"][window]["frontier"]
            if frontier is not None and parse_time(frontier) >= (cut.frontiers[window] or 0):
                return manifest
        return None

    def _create_cut_recorder(self, is_flush: bool) -> Recorder:
        def record(target: str, start: float, end: float, reply: Reply) -> None:
            if reply.status == 200:
                document = reply.parse_json()
                now = parse_optional_time(document.get("now"))
                self.history.cut_reads.append(CutRead(target, start, end, 200, Cut.parse(document), is_flush, now))

        return record

    def _read_clock(self, skew_seconds: float) -> Clock:
        start = time.monotonic()
        now = parse_time(self.fetch("/v1/status").parse_json()["now"])
        return Clock(now, start, time.monotonic(), self.config.clock_speed, skew_seconds)


def require_success(path: str, reply: Reply) -> Reply:
    if reply.status != 200:
        raise CheckAbortedError(f"{path}: expected 200, got {reply}")
    return reply


def get_lookup_path(request_id: str) -> str:
    return f"/v1/predictions/{quote(request_id, safe='')}"


def parse_lookup(request_id: str, reply: Reply) -> Lookup:
    return Lookup.parse(request_id, reply.parse_json()) if reply.status == 200 else Lookup([], [], [])
