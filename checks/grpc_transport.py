"""Sends a call of the HTTP API as its gRPC equivalent, so that one client and one set of checks serve both."""

import functools
import json
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import grpc

from checks import grpc_messages
from checks.grpc_messages import messages, services
from checks.reply import NO_REPLY, Reply
from checks.values import Json, parse_optional_time

SCHEME = "grpc://"

# The inverse of the error table in docs/api.md, by gRPC status code.
_HTTP_STATUSES = {3: 400, 16: 401, 7: 403, 5: 404, 9: 409, 11: 410, 8: 413, 14: 503, 4: NO_REPLY, 1: NO_REPLY}
_SINGLE_SCORER_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
]
# The service config that docs/api.md gives to stock clients.
_RETRY_POLICY = {
    "maxAttempts": 3,
    "initialBackoff": "0.001s",
    "maxBackoff": "0.01s",
    "backoffMultiplier": 2,
    "retryableStatusCodes": ["UNAVAILABLE"],
}
_SERVICE_CONFIG = {
    "loadBalancingConfig": [{"round_robin": {}}],
    "methodConfig": [{"name": [{"service": "labeljoin.v1.Labeljoin"}], "retryPolicy": _RETRY_POLICY}],
}
_BALANCED_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.service_config", json.dumps(_SERVICE_CONFIG))]
_ADDRESS_LIST_PREFIX = "ipv4:"


def create_balanced_url(addresses: list[str]) -> str:
    """Returns the URL of a stock client's channel to all `addresses`, each of which is IP:PORT."""
    return SCHEME + _ADDRESS_LIST_PREFIX + ",".join(addresses)


class GrpcTransport:
    def __init__(self, token: str | None, ca_file: Path | None) -> None:
        self._metadata = [("authorization", f"Bearer {token}")] if token else []
        self._credentials = grpc.ssl_channel_credentials(ca_file.read_bytes()) if ca_file else None
        self.get_stub = functools.cache(self._create_stub)

    def call(self, url: str, path: str, body: Any, timeout: float) -> Reply:
        try:
            return Reply(200, self._invoke(self.get_stub(url), path, body, timeout))
        except grpc.RpcError as error:
            return _create_error_reply(error.code().value[0], error.details())

    def score_batch(self, url: str, bodies: list[Json], timeout: float) -> list[Reply]:
        """Sends `bodies` as one batch of `ScoreBatches`, and returns a reply for each."""
        batches = iter([grpc_messages.encode_payment_batch(bodies)])
        try:
            (answer,) = self.get_stub(url).ScoreBatches(batches, timeout=timeout, metadata=self._metadata)
        except grpc.RpcError as error:
            return [_create_error_reply(error.code().value[0], error.details())] * len(bodies)
        if answer.HasField("batch_error"):
            return [_create_error_reply(answer.batch_error.code, answer.batch_error.message)] * len(bodies)
        replies = [Reply(200, _encode_score(*row)) for row in zip(answer.scores, answer.model_versions, strict=True)]
        for row_error in answer.row_errors:
            for row in row_error.rows:
                replies[row] = _create_error_reply(row_error.error.code, row_error.error.message)
        return replies

    def _invoke(self, stub: Any, path: str, body: Any, timeout: float) -> bytes:
        options, parts = {"timeout": timeout, "metadata": self._metadata}, urlsplit(path)
        match parts.path:
            case "/v1/score":
                answer = stub.Score(grpc_messages.encode_payment(body), **options)
                return _encode_score(answer.score, answer.model_version)
            case "/v1/labels":
                receipt = stub.SendLabels(grpc_messages.encode_label_batch(body), **options)
                documents = [{"accepted_count": receipt.accepted_count}]
            case "/v1/flush":
                documents = [grpc_messages.decode_cut(stub.Flush(messages.FlushRequest(), **options))]
            case "/v1/status":
                documents = [grpc_messages.decode_status(stub.GetStatus(messages.StatusRequest(), **options))]
            case "/v1/examples":
                query = dict(parse_qsl(parts.query))
                from_time = parse_optional_time(query.get("from_time"))
                request = messages.ExamplesRequest(
                    window=query["window"], cut=int(query["cut"]), from_time_ms=from_time
                )
                batches = stub.ReadExamples(request, **options)
                documents = [row for batch in batches for row in grpc_messages.decode_examples(batch)]
            case _:
                raise ValueError(f"path {path!r} has no gRPC equivalent")
        return "\n".join(map(json.dumps, documents)).encode()

    def _create_stub(self, url: str) -> Any:
        address = url.removeprefix(SCHEME)
        options = _BALANCED_OPTIONS if address.startswith(_ADDRESS_LIST_PREFIX) else _SINGLE_SCORER_OPTIONS
        if self._credentials:
            return services.LabeljoinStub(grpc.secure_channel(address, self._credentials, options))
        return services.LabeljoinStub(grpc.insecure_channel(address, options))


def _encode_score(score: float, model_version: int) -> bytes:
    return json.dumps({"score": score, "model_version": model_version}).encode()


def _create_error_reply(code: int, message: str) -> Reply:
    return Reply(_HTTP_STATUSES.get(code, 500), json.dumps({"error": {"code": code, "message": message}}).encode())
