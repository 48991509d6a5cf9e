"""The gRPC API's values, batches, reads and errors, through the stock Python client."""

import math
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import grpc

from checks.grpc_messages import decode_examples, encode_payment_batch, messages
from checks.history import Example, Label, Payment, ScoreCall
from checks.session import Session
from checks.values import DAY

FEATURES = {"amount": 0.1, "ratio": -0.0, "count": 2**63 - 1, "present": False, "country": "日本"}
ROW_COUNT = 50
TIMEOUT_SECONDS = 30


def run_grpc(session: Session) -> None:
    client = session.client
    start, url = client.get_now() - 100 * DAY, client.grpc_urls[0]
    stub = client.transport.grpc.get_stub(url)
    session.expect_equal("a score", client.score(Payment("single", start, "merchant", FEATURES), url).status, 200)
    score_batch(session, stub, start)
    reply = client.send_labels(("issuer", 0), [Label("single", "issuer", start + DAY, "fraud")], url=url)
    session.expect_equal("a label", reply.status, 200)
    client.send_heartbeats(client.get_now())
    compare_reads(session, stub)
    for description, code, call in list_refused_calls(stub, start):
        session.expect_equal(description, get_error_code(call), code)
    client.flush()
    session.expect_error("a refused row is stored", client.call("GET", "/v1/predictions/refused"), 404)
    session.verify_history()


def get_error_code(call: Callable[[], object]) -> str:
    try:
        call()
    except grpc.RpcError as error:
        return str(error.code().name)
    return "OK"


def score_batch(session: Session, stub: Any, start: int) -> None:
    """Sends a batch with a refused row, and records the other rows."""
    client = session.client
    payments = [Payment(f"röw-{row}", start, features={"amount": row or None}) for row in range(ROW_COUNT)]
    refused = Payment("refused", start, features={"amount": math.nan})
    batch = encode_payment_batch([payment.to_json() for payment in [*payments, refused]])
    batch.batch_id = 7
    sent_at = time.monotonic()
    (answer,) = stub.ScoreBatches(iter([batch]), timeout=TIMEOUT_SECONDS)
    refused_rows = [row for error in answer.row_errors for row in error.rows]
    session.expect_equal("a batch's id and refused rows", (answer.batch_id, refused_rows), (7, [ROW_COUNT]))
    for payment, score, version in zip(payments, answer.scores, answer.model_versions, strict=False):
        client.history.scores.append(
            ScoreCall(client.grpc_urls[0], sent_at, time.monotonic(), 200, payment, score, version)
        )


def compare_reads(session: Session, stub: Any) -> None:
    cut = stub.Flush(messages.FlushRequest(), timeout=TIMEOUT_SECONDS).number
    session.expect("the status is at or after a flush", stub.GetStatus(messages.StatusRequest()).cut.number >= cut)
    session.expect_equal("Discover lists the scorers", len(stub.Discover(messages.DiscoverRequest()).scorers), 3)
    reads = {
        "/v1/examples?window=7d&": stub.ReadExamples(messages.ExamplesRequest(window="7d", cut=cut)),
        "/v1/example-changes?": stub.ReadExampleChanges(messages.ExampleChangesRequest(cut=cut)),
    }
    for path, batches in reads.items():
        expected = Counter(map(Example.parse, session.client.fetch(f"{path}cut={cut}").parse_lines()))
        actual = Counter(Example.parse(row) for batch in batches for row in decode_examples(batch))
        session.expect(f"gRPC equals {path}", len(expected) > ROW_COUNT and actual == expected)


def list_refused_calls(stub: Any, start: int) -> list[tuple[str, str, Callable[[], object]]]:
    def score(**fields: object) -> Callable[[], object]:
        valid = {"request_id": "refused", "event_time_ms": start, "merchant_id": "merchant"}
        return lambda: stub.Score(messages.Payment(**valid | fields), timeout=TIMEOUT_SECONDS)

    def send(count: int, **fields: object) -> Callable[[], object]:
        label = {"request_id": "refused", "label_time_ms": start, "value": messages.LABEL_VALUE_FRAUD} | fields
        return lambda: stub.SendLabels(messages.LabelBatch(source="customer", labels=[label] * count))

    def read(**fields: object) -> Callable[[], object]:
        return lambda: list(stub.ReadExamples(messages.ExamplesRequest(**fields)))

    invalid = "INVALID_ARGUMENT"
    return [
        ("no event time", invalid, score(event_time_ms=None)),
        ("the highest event time", invalid, score(event_time_ms=2**63 - 1)),
        ("the lowest event time", invalid, score(event_time_ms=-(2**63))),
        ("a long merchant id", invalid, score(merchant_id="x" * 129)),
        ("a negative attempt", invalid, score(attempt=-1)),
        ("a wrong type", invalid, score(features={"amount": messages.FeatureValue(int64_value=1)})),
        ("an infinite feature", invalid, score(features={"ratio": messages.FeatureValue(float64_value=math.inf)})),
        ("an unknown feature", invalid, score(features={"unknown": messages.FeatureValue(bool_value=True)})),
        ("no label value", invalid, send(1, value=0)),
        ("an unknown label value", invalid, send(1, value=9)),
        ("the lowest label time", invalid, send(1, label_time_ms=-(2**63))),
        ("50,001 labels", "RESOURCE_EXHAUSTED", send(50_001)),
        ("an unknown window", invalid, read(window="2h")),
        ("a future cut", "NOT_FOUND", read(window="1h", cut=10**9)),
    ]
