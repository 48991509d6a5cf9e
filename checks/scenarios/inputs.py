"""Every value rule, limit and error of the HTTP API."""

import json
import re
import time
from typing import Any

from checks.client import get_lookup_path
from checks.reply import Reply
from checks.session import Session
from checks.values import DAY, SECOND, Json, format_time, parse_time, round_to_float32

BODY_LIMIT = 16 * 1024 * 1024
INT32_MAX = 2**31 - 1
ABSENT = object()

REFUSED_FEATURES = {
    "unknown": ["1", "null"],
    "amount": ['"1"', "true", "[1]", "{}", "3.5e38", "-1e39", "1e400"],
    "ratio": ['"1"', "false", "1e309", "-1e309"],
    "count": ["1.5", "1e-1", '"1"', "true", str(2**63), str(-(2**63) - 1), "1e19", "9007199254740993.5"],
    "present": ["1", '"true"'],
    "country": ["1", "true", '"\\ud800"', '"a\\udc00"', json.dumps("x" * 1025), json.dumps("é" * 513)],
}
STORED_FEATURES: list[tuple[str, str, Any]] = [
    ("amount", "0.1", round_to_float32(0.1)),
    ("amount", "16777217", 16777216.0),
    # Rounding through a double would give 1.0.
    ("amount", "1.00000005960464477539062500000001", 1 + 2**-23),
    ("amount", "3.4028235e38", round_to_float32(3.4028234e38)),
    ("amount", "-3.4028234663852886e38", -round_to_float32(3.4028234e38)),
    ("amount", "1.4e-45", 2.0**-149),
    ("amount", "-0.0", -0.0),
    ("amount", "0", 0.0),
    ("ratio", "0.30000000000000004", 0.30000000000000004),
    ("ratio", "1.7976931348623157e308", 1.7976931348623157e308),
    ("ratio", "-5e-324", -5e-324),
    ("ratio", "-0.0", -0.0),
    ("ratio", str(10**30), 1e30),
    ("count", str(2**63 - 1), 2**63 - 1),
    ("count", str(-(2**63)), -(2**63)),
    ("count", str(2**53 + 1), 2**53 + 1),
    ("count", "0", 0),
    ("present", "false", False),
    ("present", "true", True),
    ("country", '""', ""),
    ("country", json.dumps("é" * 512), "é" * 512),
    ("country", json.dumps('\x00"\\\n\u2028😀'), '\x00"\\\n\u2028😀'),
    ("country", '"😀e\u0301 "', "😀e\u0301 "),
    *((name, "null", None) for name in ("amount", "ratio", "count", "present", "country")),
]
UNUSUAL_IDS = ["a/b", "a b", "a+b", "100%", "%2F", "?x=1#y", ".", "..", "/", " ", "\n", "\x00", "é", "e\u0301", "a;b"]
UNUSUAL_IDS += ["x" * 128, "😀" * 32, "CASE", "case", "0123e567-e89b-12d3-a456-426614174000"]
UNUSUAL_IDS += ["0123E567-E89B-12D3-A456-426614174000"]
BAD_IDS = [ABSENT, None, "", "x" * 129, "é" * 65, 7, "\ud800"]
BAD_TIMES = [ABSENT, None, 1767225600000, "", "yesterday", "2026-01-01", "2026-01-01T00:00:00", "2026-02-30T00:00:00Z"]
BAD_TIMES += ["2026-01-01T24:00:00Z", "2026-01-01T00:00Z", "9999-12-31T23:59:59Z"]
BAD_COUNTERS = [-1, INT32_MAX + 1, 2**64, 1.5, "1", True]


def run_inputs(session: Session) -> None:
    check_new_cluster(session)
    check_refused_scores(session)
    check_refused_labels(session)
    check_size_limits(session)
    check_refusals_stored_nothing(session)
    check_stored_features(session)
    check_ids_and_times(session)
    check_accepted_labels(session)
    check_refused_reads(session)


def check_new_cluster(session: Session) -> None:
    client, nodes = session.client, session.cluster.nodes
    session.expect_equal("three zones", len(session.cluster.list_zones()), 3)
    for node in nodes:
        session.expect_equal("every role", set(node.roles), {"scorer", "joiner", "trainer", "coordinator"})
        for path in ("/healthz", "/readyz", "/metrics", "/v1/status", "/v1/example-changes", "/v1/unmatched-labels"):
            session.expect_equal(f"{path} after the start", client.call("GET", path, url=node.http_url).status, 200)
    for line in client.fetch("/metrics").body.decode().splitlines():
        session.expect("Prometheus text", re.fullmatch(r"#.*|[a-zA-Z_:][\w:]*(\{.*\})? \S+( \d+)?|", line), line)
    status = client.get_status()
    session.expect("the default clock is the wall clock", abs(parse_time(status["now"]) / 1000 - time.time()) < 5)
    expected = {"speed": 1, "model_version": 0, "held_label_count": 0, "under_replicated_count": 0}
    session.expect_equal("the first status", {name: status[name] for name in expected}, expected)
    session.expect("trainer_node", status["trainer_node"] in [node.id for node in nodes], status["trainer_node"])
    session.expect_equal(
        "the nodes of the status",
        {node["id"]: (node["zone"], set(node["roles"]), node["state"]) for node in status["nodes"]},
        {node.id: (node.zone, set(node.roles), "up") for node in nodes},
    )
    cut = client.flush()
    session.expect_equal("frontiers are null at first", cut.frontiers, dict.fromkeys(session.config.windows))
    session.expect_equal("watermarks are null at first", cut.watermarks, dict.fromkeys(session.config.list_feeds()))
    session.expect_equal("no models", client.fetch("/v1/models").parse_json()["models"], [])
    session.expect_equal("no examples", client.fetch("/v1/examples?window=1h").body, b"")


def check_refused_scores(session: Session) -> None:
    now = session.client.get_now()
    bad_values: dict[str, list[Any]] = {
        "request_id": BAD_IDS,
        "merchant_id": BAD_IDS,
        "event_time": [*BAD_TIMES, format_time(now + 90 * SECOND), format_time(now - 180 * DAY - SECOND)],
        "attempt": BAD_COUNTERS,
        "features": [[], "x", 1],
    }
    for name, values in bad_values.items():
        for value in values:
            session.expect_error(f"score with {name}={value!r}", post_score(session, **{name: value}), 400, name)
    for name, texts in REFUSED_FEATURES.items():
        for text in texts:
            session.expect_error(f"{name}={text[:30]}", post_feature(session, "refused", name, text), 400, name)
    for text in ("NaN", "Infinity", "01", "1,"):
        session.expect_error(f"amount={text}", post_feature(session, "refused", "amount", text), 400)
    valid = json.dumps(create_score(session)).encode()
    bodies = [b"", b"{", b"[]", b"null", b"7", valid + b"x", valid + valid, b"[" * 100_000]
    bodies += [valid.replace(b'merchant"', replacement) for replacement in (b'\xff"', b'\xed\xa0\x80"', b'\xc0\x80"')]
    for body in bodies:
        for path in ("/v1/score", "/v1/labels"):
            session.expect_error(f"{path} with {body[-40:]!r}", session.client.call("POST", path, body), 400)


def check_refused_labels(session: Session) -> None:
    ahead = format_time(session.client.get_now() + 90 * SECOND)
    batch_values: dict[str, list[Any]] = {
        "source": [ABSENT, None, "unknown", "CUSTOMER", 0],
        "partition": [-1, 2, 2**32, 0.5, "0"],
        "labels": [{}, "x", [1], [None]],
        "watermark": [*BAD_TIMES[2:], ahead],
    }
    label_values: dict[str, list[Any]] = {
        "request_id": BAD_IDS,
        "label_time": [*BAD_TIMES, ahead],
        "label": [ABSENT, None, "FRAUD", "maybe", 1],
        "revision": BAD_COUNTERS,
        "label_id": ["", "x" * 129, 7],
        "event_time": [*BAD_TIMES[2:], ahead],
        "date_only": ["true", 1],
    }
    for name, values in batch_values.items():
        for value in values:
            session.expect_error(f"batch with {name}={value!r}", post_labels(session, **{name: value}), 400, name)
    for name, values in label_values.items():
        for value in values:
            labels = [create_label(session), create_label(session, **{name: value})]
            session.expect_error(f"label with {name}={value!r}", post_labels(session, labels=labels), 400, name)


def check_size_limits(session: Session) -> None:
    client = session.client
    session.expect_error("50,001 labels", post_labels(session, labels=[create_label(session)] * 50_001), 413, "labels")
    for path in ("/v1/score", "/v1/labels"):
        for size in (BODY_LIMIT + 1, 2 * BODY_LIMIT):
            body = json.dumps(create_score(session)).encode().ljust(size)
            session.expect_error(f"{size} bytes to {path}", client.call("POST", path, body, client.urls[0]), 413)
    body = json.dumps(create_score(session, request_id="padded")).encode().ljust(BODY_LIMIT)
    session.expect_equal("a body of 16 MiB", client.call("POST", "/v1/score", body, client.urls[0]).status, 200)


def check_refusals_stored_nothing(session: Session) -> None:
    cut = session.client.flush()
    session.expect_error("a refused request is stored", session.client.call("GET", get_lookup_path("refused")), 404)
    session.expect_equal("a refused watermark is stored", set(cut.watermarks.values()), {None})
    session.expect_equal("a refused label is held", session.client.get_status()["held_label_count"], 0)


def check_stored_features(session: Session) -> None:
    client = session.client
    replies = [post_feature(session, f"value-{index}", *case[:2]) for index, case in enumerate(STORED_FEATURES)]
    wide = {f"extra{index}": index + 0.5 for index in range(session.config.extra_feature_count)}
    post_score(session, request_id="wide", features=wide)
    client.send_heartbeats(client.get_now())
    client.flush()
    examples = {row["request_id"]: row for row in client.fetch("/v1/examples?window=1h").parse_lines()}
    session.expect("the widest schema", examples.get("wide", {}).get("features") == wide)
    for index, (name, text, expected) in enumerate(STORED_FEATURES):
        description, request_id = f"{name}={text[:40]}", f"value-{index}"
        session.expect_equal(description, replies[index].status, 200)
        record = client.fetch(get_lookup_path(request_id)).parse_json()["records"][0]
        for row in (record, examples[request_id]):
            value = row["features"].get(name)
            value = round_to_float32(value) if name == "amount" and value is not None else value
            session.expect_equal(description, repr(value), repr(expected))
        body = {field: record[field] for field in ("merchant_id", "features", "derived_features")}
        score = client.fetch("/v1/models/0/score", body).parse_json()["score"]
        session.expect_equal(f"the score of {description}", score, replies[index].parse_json()["score"])
        session.expect(f"the score of {description} is a probability", 0 <= score <= 1, score)


def check_ids_and_times(session: Session) -> None:
    client, now = session.client, session.client.get_now()
    day = format_time(now - 2 * DAY)[:10]
    noon = parse_time(f"{day}T12:00:00Z")
    times = {
        f"{day}T12:00:00Z": noon,
        f"{day}t12:00:00z": noon,
        f"{day}T12:00:00.9999999999Z": noon + 999,
        f"{day}T12:00:00.1-00:00": noon + 100,
        f"{day}T17:30:00.0019+05:30": noon + 1,
        f"{day}T00:00:00-12:00": noon,
        f"{day}T23:59:00+23:59": noon - DAY // 2,
        format_time(now + 55 * SECOND): now + 55 * SECOND,
        format_time(now - 179 * DAY): now - 179 * DAY,
    }
    for text in times:
        session.expect_equal(text, post_score(session, request_id=text, event_time=text).status, 200)
    for request_id in UNUSUAL_IDS:
        reply = post_score(session, request_id=request_id, merchant_id=request_id, attempt=INT32_MAX)
        session.expect_equal("the reply's request_id", reply.parse_json().get("request_id"), request_id)
    client.flush()
    for text, expected in times.items():
        session.expect_equal(text, [record.event_time for record in client.look_up(text).records], [expected])
    for request_id in UNUSUAL_IDS:
        actual = [(item.request_id, item.merchant_id, item.attempt) for item in client.look_up(request_id).records]
        session.expect_equal(f"the id {request_id!r}", actual, [(request_id, request_id, INT32_MAX)])


def check_accepted_labels(session: Session) -> None:
    client = session.client
    labels = [create_label(session, request_id=f"{index:0128}", revision=INT32_MAX) for index in range(50_000)]
    for _ in range(2):
        reply = post_labels(session, labels=labels)
        session.expect_equal("50,000 labels", reply.parse_json().get("accepted_count"), 50_000)
    old_times = ["1969-12-31T23:59:59.999Z", "0001-01-01T00:00:00Z", format_time(client.get_now() - 181 * DAY)]
    old_labels = [create_label(session, request_id="old", label_time=text) for text in old_times]
    session.expect_equal("labels older than retention", post_labels(session, labels=old_labels).status, 200)
    session.expect_equal("a lower watermark", post_labels(session, labels=[], watermark=old_times[1]).status, 200)
    client.send_heartbeats(client.get_now() + 50 * SECOND)
    cut = client.flush()
    latest = client.history.clock.get_latest(time.monotonic())
    session.expect("a watermark is clamped", all((mark or 0) <= latest for mark in cut.watermarks.values()), cut)
    session.expect_equal("distinct held labels", client.get_status()["held_label_count"], 50_000)
    unmatched = [parse_time(row["label_time"]) for row in client.fetch("/v1/unmatched-labels").parse_lines()]
    session.expect_equal("old labels are unmatched", sorted(unmatched), sorted(map(parse_time, old_times)))
    held = client.fetch(get_lookup_path(labels[-1]["request_id"])).parse_json()
    session.expect_equal("a held label", [len(held[name]) for name in ("records", "labels", "examples")], [0, 1, 0])


def check_refused_reads(session: Session) -> None:
    future_cut = session.client.flush().number + 1_000_000
    cases = [
        ("/v1/examples", 400, "window"),
        ("/v1/examples?window=2h", 400, "window"),
        ("/v1/examples?window=1h&cut=x", 400, "cut"),
        ("/v1/examples?window=1h&cut=-1", 400, "cut"),
        ("/v1/examples?window=1h&from_time=x", 400, "from_time"),
        ("/v1/examples?window=1h&to_time=1", 400, "to_time"),
        ("/v1/examples?window=1h&shard=2&shard_count=2", 400, "shard"),
        ("/v1/examples?window=1h&shard=-1&shard_count=2", 400, "shard"),
        ("/v1/examples?window=1h&shard=0&shard_count=0", 400, "shard_count"),
        (f"/v1/examples?window=1h&cut={future_cut}", 404, "cut"),
        (f"/v1/example-changes?cut={future_cut}", 404, "cut"),
        (f"/v1/example-changes?after_cut={future_cut}", 404, "cut"),
        ("/v1/example-changes?after_cut=x", 400, "after_cut"),
        ("/v1/example-changes?window=5y", 400, "window"),
        (f"/v1/cuts/{future_cut}", 404, "cut"),
        ("/v1/cuts/x", 400, "cut"),
        ("/v1/models?after_version=x", 400, "after_version"),
        ("/v1/models/999999/artifact", 404, "version"),
        ("/v1/predictions/unknown", 404, "request_id"),
        ("/v1/predictions/%FF", 400, ""),
        ("/v1/unknown", 404, ""),
    ]
    for path, status, field_name in cases:
        session.expect_error(path, session.client.call("GET", path), status, field_name)
    body: Json = {"merchant_id": "merchant", "features": {}, "derived_features": {}}
    session.expect_error("an unknown version", session.client.call("POST", "/v1/models/999999/score", body), 404)
    reply = session.client.call("POST", "/v1/models/0/score", body | {"features": {"unknown": 1}})
    session.expect_error("an unknown feature for a version", reply, 400, "unknown")


def create_score(session: Session, **fields: Any) -> Json:
    event_time = format_time(session.client.get_now() - DAY)
    return _merge(
        {"request_id": "refused", "event_time": event_time, "merchant_id": "merchant", "features": {}}, fields
    )


def create_label(session: Session, **fields: Any) -> Json:
    label_time = format_time(session.client.get_now())
    return _merge({"request_id": "refused", "label_time": label_time, "label": "fraud"}, fields)


def post_score(session: Session, **fields: Any) -> Reply:
    return session.client.call("POST", "/v1/score", create_score(session, **fields))


def post_feature(session: Session, request_id: str, name: str, text: str) -> Reply:
    body = json.dumps(create_score(session, request_id=request_id, features={name: "VALUE"}))
    return session.client.call("POST", "/v1/score", body.replace('"VALUE"', text).encode())


def post_labels(session: Session, **fields: Any) -> Reply:
    watermark = format_time(session.client.get_now())
    body = _merge({"source": "customer", "labels": [create_label(session)], "watermark": watermark}, fields)
    return session.client.call("POST", "/v1/labels", body)


def _merge(defaults: Json, fields: Json) -> Json:
    return {name: value for name, value in (defaults | fields).items() if value is not ABSENT}
