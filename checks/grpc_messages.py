"""Converts between the HTTP API's JSON and the gRPC messages, which are generated from the published .proto file."""

import itertools
import sys
from pathlib import Path
from typing import Any

import grpc

from checks.config import FEATURE_TYPES
from checks.values import Json, format_time, parse_time

sys.path.append(str(Path(__file__).parents[1] / "service" / "client" / "src" / "main" / "proto"))
messages, services = grpc.protos_and_services("labeljoin/v1/labeljoin.proto")

_EMPTY_VALUES = {"float32": 0.0, "float64": 0.0, "int64": 0, "bool": False, "string": ""}


def encode_payment(body: Json) -> Any:
    features = {
        name: messages.FeatureValue(**{f"{FEATURE_TYPES[name]}_value": value})
        for name, value in body["features"].items()
    }
    return messages.Payment(
        request_id=body["request_id"],
        event_time_ms=parse_time(body["event_time"]),
        merchant_id=body["merchant_id"],
        features=features,
        attempt=body["attempt"],
    )


def encode_payment_batch(bodies: list[Json]) -> Any:
    names = sorted({name for body in bodies for name in body["features"]})
    return messages.PaymentBatch(
        request_ids=encode_strings([body["request_id"] for body in bodies]),
        event_times_ms=[parse_time(body["event_time"]) for body in bodies],
        merchant_ids=encode_strings([body["merchant_id"] for body in bodies]),
        attempts=[body["attempt"] for body in bodies],
        features=[_encode_column(name, [body["features"].get(name) for body in bodies]) for name in names],
    )


def encode_strings(values: list[str]) -> Json:
    return {"data": "".join(values).encode(), "lengths": [len(value.encode()) for value in values]}


def encode_label_batch(body: Json) -> Any:
    labels = [
        {
            "request_id": label["request_id"],
            "label_time_ms": parse_time(label["label_time"]),
            "value": f"LABEL_VALUE_{label['label'].upper()}",
            "revision": label["revision"],
            "label_id": label.get("label_id"),
            "event_time_ms": parse_time(label["event_time"]) if "event_time" in label else None,
            "date_only": label.get("date_only", False),
        }
        for label in body["labels"]
    ]
    watermark = parse_time(body["watermark"]) if "watermark" in body else None
    return messages.LabelBatch(
        source=body["source"], partition=body["partition"], labels=labels, watermark_ms=watermark
    )


def decode_cut(cut: Any) -> Json:
    return {
        "cut": cut.number,
        "time": _decode_time(cut, "time_ms"),
        "windows": {
            window.name: {"frontier": _decode_time(window, "frontier_ms"), "completeness": window.completeness}
            for window in cut.windows
        },
        "sources": {
            source.name: {"watermarks": [_decode_time(partition, "watermark_ms") for partition in source.partitions]}
            for source in cut.sources
        },
    }


def decode_status(status: Any) -> Json:
    return decode_cut(status.cut) | {
        "now": format_time(status.now_ms),
        "model_version": status.model_version,
        "trainer_node": status.trainer_node or None,
        "held_label_count": status.held_label_count,
        "under_replicated_count": status.under_replicated_count,
        "protocol_version": status.protocol_version,
    }


def decode_examples(batch: Any) -> list[Json]:
    payments = batch.payments
    row_count = len(payments.event_times_ms)
    columns = {
        "request_id": _decode_strings(payments.request_ids),
        "event_time": [format_time(time_ms) for time_ms in payments.event_times_ms],
        "merchant_id": _decode_strings(payments.merchant_ids),
        "attempt": payments.attempts or [0] * row_count,
        "features": _decode_columns(payments.features, row_count),
        "derived_features": _decode_columns(batch.derived_features, row_count),
        "score": batch.scores,
        "model_version": batch.model_versions,
        "window": [batch.window_names[index] for index in batch.windows],
        "label": batch.labels,
        "label_source": [None if index < 0 else batch.source_names[index] for index in batch.label_sources],
        "weight": batch.weights,
        "revision": batch.revisions,
        "cut": batch.cuts,
    }
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def _encode_column(name: str, values: list[Any]) -> Json:
    kind = FEATURE_TYPES[name]
    missing = sum(1 << row for row, value in enumerate(values) if value is None)
    filled: list[Any] = [_EMPTY_VALUES[kind] if value is None else value for value in values]
    return {
        "name": name,
        "missing": missing.to_bytes(len(values) // 8 + 1, "little"),
        f"{kind}_values": encode_strings(filled) if kind == "string" else filled,
    }


def _decode_columns(columns: Any, row_count: int) -> list[Json]:
    rows: list[Json] = [{} for _ in range(row_count)]
    for column in columns:
        values = column.float32_values or column.float64_values or column.int64_values or column.bool_values
        name, missing = column.name, column.missing.ljust(row_count // 8 + 1, b"\0")
        for row, value in enumerate(values or _decode_strings(column.string_values)):
            if not missing[row // 8] >> row % 8 & 1:
                rows[row][name] = value
    return rows


def _decode_strings(column: Any) -> list[str]:
    data, offsets = column.data, itertools.accumulate(column.lengths, initial=0)
    return [data[start:end].decode() for start, end in itertools.pairwise(offsets)]


def _decode_time(message: Any, field_name: str) -> str | None:
    return format_time(getattr(message, field_name)) if message.HasField(field_name) else None
