"""The pipeline configuration of a checked cluster."""

from dataclasses import dataclass

from checks.values import HOUR, SECOND, parse_duration

FEATURE_TYPES = {"amount": "float32", "ratio": "float64", "count": "int64", "present": "bool", "country": "string"}
ORIGIN = "2026-01-01T00:00:00Z"

Feed = tuple[str, int]
"""A source's name and one of its partitions."""


@dataclass(frozen=True)
class Source:
    name: str
    partition_count: int
    min_delay: str | None = None

    @property
    def min_delay_ms(self) -> int:
        return parse_duration(self.min_delay) if self.min_delay else 0


@dataclass(frozen=True)
class Aggregate:
    name: str
    key: str
    function: str
    window: str
    feature: str | None = None


@dataclass(frozen=True)
class Config:
    speed: int | None = None
    """None selects the wall clock."""
    sources: tuple[Source, ...] = (Source("customer", 2), Source("issuer", 2, "6h"), Source("chargeback", 1, "3d"))
    windows: tuple[str, ...] = ("1h", "1d", "7d", "30d", "60d")
    retention: str = "180d"
    dedupe_window: str = "24h"
    interval: str = "15m"
    threshold: float = 0.98
    extra_feature_count: int = 0
    aggregates: tuple[Aggregate, ...] = ()

    @property
    def clock_speed(self) -> int:
        return self.speed or 1

    @property
    def retry_horizon_ms(self) -> int:
        return max(HOUR, 10 * SECOND * self.clock_speed)

    def list_feeds(self, window: str | None = None) -> list[Feed]:
        """Returns every feed, or only those that count for `window`."""
        return [
            (source.name, partition)
            for source in self.sources
            if window is None or source.min_delay_ms < parse_duration(window)
            for partition in range(source.partition_count)
        ]

    def format_yaml(self) -> str:
        lines = [f"clock: {{origin: {ORIGIN}, speed: {self.speed}}}"] if self.speed else []
        lines.append("features:")
        lines += [f"  - {{name: {name}, type: {kind}}}" for name, kind in FEATURE_TYPES.items()]
        lines += [f"  - {{name: extra{index}, type: float32}}" for index in range(self.extra_feature_count)]
        lines += ["aggregates:"] if self.aggregates else []
        for aggregate in self.aggregates:
            lines.append(f"  - {{{', '.join(f'{key}: {value}' for key, value in vars(aggregate).items() if value)}}}")
        lines.append("label_sources:")
        for source in self.sources:
            min_delay = f", min_delay: {source.min_delay}" if source.min_delay else ""
            lines.append(f"  - {{name: {source.name}, partitions: {source.partition_count}{min_delay}}}")
        lines += [
            f"windows: [{', '.join(self.windows)}]",
            f"retention: {self.retention}",
            f"dedupe_window: {self.dedupe_window}",
            f"training: {{interval: {self.interval}, completeness_threshold: {self.threshold}}}",
        ]
        return "\n".join(lines) + "\n"
