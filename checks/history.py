"""What clients sent and received. `start` and `end` are seconds on the checker's monotonic clock."""

from dataclasses import dataclass, field

from checks.config import FEATURE_TYPES, Config, Feed
from checks.reply import Reply
from checks.values import Json, format_time, parse_optional_time, parse_time, round_to_float32

Features = tuple[tuple[str, str], ...]
"""Names and the `repr` of their values, which tells -0.0 from 0.0 and True from 1."""

NEWS_DELAY_SECONDS = 1
"""How long a scorer may lack a version that the controller or another scorer knows."""

ExampleKey = tuple[str, int, str]


def encode_features(features: Json) -> Features:
    def encode_value(name: str, value: object) -> str:
        kind = FEATURE_TYPES.get(name, "float32")
        if kind.startswith("float") and isinstance(value, int | float):
            return repr(round_to_float32(value) if kind == "float32" else float(value))
        return repr(value)

    return tuple(sorted((name, encode_value(name, value)) for name, value in features.items() if value is not None))


@dataclass(frozen=True)
class Payment:
    request_id: str
    event_time: int
    merchant_id: str = "merchant"
    features: Json = field(default_factory=dict)
    attempt: int = 0

    def to_json(self) -> Json:
        return {**self.__dict__, "event_time": format_time(self.event_time)}


@dataclass(frozen=True)
class Label:
    request_id: str
    source: str
    label_time: int
    value: str
    revision: int = 0
    label_id: str | None = None
    event_time: int | None = None
    date_only: bool = False

    def to_json(self) -> Json:
        label_time = format_time(self.label_time)
        row = {"request_id": self.request_id, "label_time": label_time, "label": self.value, "revision": self.revision}
        event_time = None if self.event_time is None else format_time(self.event_time)
        optional = {"label_id": self.label_id, "event_time": event_time, "date_only": self.date_only}
        return row | {name: value for name, value in optional.items() if value}

    @staticmethod
    def parse(row: Json) -> "Label":
        required = row["request_id"], row["source"], parse_time(row["label_time"]), row["label"], row["revision"]
        return Label(*required, row.get("label_id"), parse_optional_time(row.get("event_time")), "date_only" in row)


@dataclass(frozen=True)
class Record:
    request_id: str
    event_time: int
    merchant_id: str
    attempt: int
    features: Features
    model_version: int
    score: float
    derived_features: Features

    def matches(self, payment: Payment) -> bool:
        sent = (payment.event_time, payment.merchant_id, payment.attempt, encode_features(payment.features))
        return sent == (self.event_time, self.merchant_id, self.attempt, self.features)

    @staticmethod
    def parse(row: Json) -> "Record":
        return Record(
            row["request_id"],
            parse_time(row["event_time"]),
            row["merchant_id"],
            row["attempt"],
            encode_features(row["features"]),
            row["model_version"],
            round_to_float32(row["score"]),
            encode_features(row["derived_features"]),
        )


@dataclass(frozen=True)
class Outcome:
    label: int
    label_source: str | None
    weight: float


@dataclass(frozen=True)
class Example:
    record: Record
    window: str
    outcome: Outcome
    revision: int
    cut: int

    @property
    def key(self) -> ExampleKey:
        return self.record.request_id, self.record.event_time, self.window

    @staticmethod
    def parse(row: Json) -> "Example":
        outcome = Outcome(row["label"], row["label_source"], row["weight"])
        return Example(Record.parse(row), row["window"], outcome, row["revision"], row["cut"])


@dataclass(frozen=True)
class Lookup:
    """The reply of `/v1/predictions/{request_id}`. All lists are empty after a 404."""

    records: list[Record]
    labels: list[Label]
    examples: list[Example]

    @staticmethod
    def parse(request_id: str, document: Json) -> "Lookup":
        return Lookup(
            [Record.parse(row) for row in document["records"]],
            [Label.parse({"request_id": request_id} | row) for row in document["labels"]],
            [Example.parse(row) for row in document["examples"]],
        )


@dataclass(frozen=True)
class Cut:
    number: int
    time: int | None
    frontiers: dict[str, int | None]
    completeness: dict[str, float | None]
    watermarks: dict[Feed, int | None]

    @staticmethod
    def parse(document: Json) -> "Cut":
        return Cut(
            document["cut"],
            parse_optional_time(document["time"]),
            {name: parse_optional_time(state["frontier"]) for name, state in document["windows"].items()},
            {name: state["completeness"] for name, state in document["windows"].items()},
            {
                (name, partition): parse_optional_time(watermark)
                for name, state in document["sources"].items()
                for partition, watermark in enumerate(state["watermarks"])
            },
        )


@dataclass(frozen=True)
class Call:
    url: str
    start: float
    end: float
    status: int

    @property
    def may_be_stored(self) -> bool:
        return not 400 <= self.status < 500

    def overlaps(self, period: tuple[float, float]) -> bool:
        return self.start <= period[1] and period[0] <= self.end


@dataclass(frozen=True)
class ScoreCall(Call):
    payment: Payment
    score: float | None
    model_version: int | None

    @staticmethod
    def parse(url: str, start: float, end: float, payment: Payment, reply: Reply) -> "ScoreCall":
        if reply.status != 200:
            return ScoreCall(url, start, end, reply.status, payment, None, None)
        answer = reply.parse_json()
        return ScoreCall(url, start, end, 200, payment, round_to_float32(answer["score"]), answer["model_version"])


@dataclass(frozen=True)
class LabelCall(Call):
    feed: Feed
    labels: tuple[Label, ...]
    watermark: int | None
    accepted_count: int | None


@dataclass(frozen=True)
class CutRead(Call):
    cut: Cut
    is_flush: bool
    now: int | None
    """The cluster clock in a status reply."""


@dataclass(frozen=True)
class ExampleRead(Call):
    window: str
    cut: int
    from_time: int | None
    examples: list[Example]


@dataclass(frozen=True)
class LookupRead(Call):
    request_id: str
    lookup: Lookup


@dataclass(frozen=True)
class Clock:
    """Maps the monotonic clock to the cluster clock, which lies between the two estimates."""

    reading: int
    start: float
    end: float
    speed: int
    skew_seconds: float

    def get_earliest(self, instant: float) -> int:
        return self.reading + int((instant - self.end - self.skew_seconds) * 1000 * self.speed)

    def get_latest(self, instant: float) -> int:
        return self.reading + int((instant - self.start + self.skew_seconds) * 1000 * self.speed)


@dataclass
class History:
    config: Config
    clock: Clock
    scores: list[ScoreCall] = field(default_factory=list)
    label_calls: list[LabelCall] = field(default_factory=list)
    cut_reads: list[CutRead] = field(default_factory=list)
    example_reads: list[ExampleRead] = field(default_factory=list)
    lookup_reads: list[LookupRead] = field(default_factory=list)
    manifest_reads: list[Json] = field(default_factory=list)
    rollback_versions: set[int] = field(default_factory=set)
    cut_off_periods: list[tuple[float, float]] = field(default_factory=list)
    """When scorers could reach no news of a version, and so could go on with an earlier one."""
    controller_outages: list[tuple[float, float]] = field(default_factory=list)
    """When a remote run's partitions could cut scorers off from the controller's announcements."""

    def was_cut_off(self, call: Call) -> bool:
        return any(call.overlaps(period) for period in self.cut_off_periods + self.controller_outages)


@dataclass
class Snapshot:
    """Everything that the cluster serves, after the last write and a flush."""

    final_cut: int
    cuts: dict[int, Cut]
    changes: list[Example]
    lookups: dict[str, Lookup]
    manifests: list[Json]
    artifact_hashes: dict[int, str]
    repeated_scores: dict[Record, float]
    held_label_count: int
