"""Reads everything that a quiescent cluster serves."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

from checks.client import Client, get_lookup_path, parse_lookup, require_success
from checks.history import Cut, Example, Lookup, Record, Snapshot
from checks.values import round_to_float32

THREAD_COUNT = 6


def read_snapshot(client: Client) -> Snapshot:
    """Flushes and reads the cluster, to which no client may be writing."""
    history = client.history
    client.flush()
    manifests = client.list_manifests()
    final_cut = client.flush().number
    request_ids = {call.payment.request_id for call in history.scores}
    request_ids |= {label.request_id for call in history.label_calls for label in call.labels}
    repeated_scores: dict[Record, float] = {}

    def read_cut(number: int) -> tuple[int, Cut]:
        return number, Cut.parse(client.fetch(f"/v1/cuts/{number}").parse_json())

    def hash_artifact(version: int) -> tuple[int, str]:
        return version, hashlib.sha256(client.fetch(f"/v1/models/{version}/artifact").body).hexdigest()

    def look_up(request_id: str) -> tuple[str, Lookup]:
        reply = client.call("GET", get_lookup_path(request_id))
        if reply.status != 404:
            for row in require_success(request_id, reply).parse_json()["records"]:
                body = {name: row[name] for name in ("merchant_id", "features", "derived_features")}
                answer = client.fetch(f"/v1/models/{row['model_version']}/score", body).parse_json()
                repeated_scores[Record.parse(row)] = round_to_float32(answer["score"])
        return request_id, parse_lookup(request_id, reply)

    for window in client.config.windows:
        client.read_examples(window, final_cut)
    changes = [Example.parse(row) for row in client.fetch(f"/v1/example-changes?cut={final_cut}").parse_lines()]
    held_label_count = client.get_status()["held_label_count"]
    # The order of first use keeps the scorers' cache of old versions effective.
    first_uses = {call.payment.request_id: call.start for call in reversed(history.scores)}
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return Snapshot(
            final_cut,
            dict(pool.map(read_cut, range(1, final_cut + 1))),
            changes,
            dict(pool.map(look_up, sorted(request_ids, key=lambda request_id: first_uses.get(request_id, 0)))),
            manifests,
            dict(pool.map(hash_artifact, [manifest["version"] for manifest in manifests])),
            repeated_scores,
            held_label_count,
        )
