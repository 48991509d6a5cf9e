"""The outcome of one call, in the terms of the HTTP API."""

import json
from dataclasses import dataclass

from checks.values import Json

NO_REPLY = 0
"""The status of a call that timed out or lost its connection."""


@dataclass(frozen=True)
class Reply:
    status: int
    body: bytes

    @property
    def is_retryable(self) -> bool:
        return self.status in (NO_REPLY, 503)

    def parse_json(self) -> Json:
        document: Json = json.loads(self.body)
        return document

    def parse_lines(self) -> list[Json]:
        return [json.loads(line) for line in self.body.split(b"\n") if line]

    def __str__(self) -> str:
        return f"{self.status} {self.body[:300]!r}"
