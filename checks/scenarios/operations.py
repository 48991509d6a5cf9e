"""The runbook's operations under load."""

import random
import time

from checks.client import require_success, wait_until
from checks.history import Payment
from checks.scenarios.faults import (
    RECOVERY_SECONDS,
    expect_progress,
    expect_scoring,
    wait_for_new_model,
    wait_until_replicated,
)
from checks.session import Session
from checks.values import Json

# Longer than the lead of a version's `effective_from`, and than several training rounds.
SETTLING_SECONDS = 4


def replace_nodes(session: Session, generator: random.Random) -> None:
    """Adds a scorer and a joiner to each zone, and then removes an original scorer and joiner with their disks."""
    cluster, client = session.cluster, session.client
    originals = [generator.choice(cluster.select(role)).id for role in ("scorer", "joiner")]
    cluster.node_count += 6
    cluster.start()
    for node_id in originals:
        node = next(node for node in cluster.nodes if node.id == node_id)
        call_admin(session, f"/nodes/{node_id}/drain")
        remaining = [scorer for scorer in cluster.select("scorer") if scorer is not node]
        client.urls = [scorer.http_url for scorer in remaining]
        client.grpc_urls = [scorer.grpc_url for scorer in remaining]
        remove_drained_node(session, node_id)
        cluster.kill([node])
        cluster.wipe([node])
        cluster.nodes.remove(node)
        wait_until_replicated(session)
        expect_progress(session, [])


def remove_drained_node(session: Session, node_id: str) -> None:
    path = f"/v1/admin/nodes/{node_id}/remove"
    wait_until(f"{node_id} is removed", RECOVERY_SECONDS, lambda: session.client.call("POST", path).status == 200)


def roll_back_model(session: Session, _: random.Random) -> None:
    client = session.client
    earlier = client.list_manifests()[-2]
    expect_reproducible(session, earlier["version"])
    manifest = call_admin(session, f"/models/{earlier['version']}/rollback")
    client.history.rollback_versions.add(manifest["version"])
    for name in ("sha256", "cut", "windows"):
        session.expect_equal(f"a rollback repeats {name}", manifest[name], earlier[name])
    time.sleep(SETTLING_SECONDS)
    session.expect_equal("a rollback serves", expect_scoring(session, []), {manifest["version"]})
    session.expect_equal("a rollback pauses training", client.list_manifests(manifest["version"]), [])
    call_admin(session, "/training/resume")
    wait_for_new_model(session)


def add_feature(session: Session, _: random.Random) -> None:
    """Records from before and after the change must keep their features and scores."""
    client = session.client
    call_admin(session, "/features", {"name": "added", "type": "float32"})
    for index, url in enumerate(client.urls):
        reply = client.score(Payment(f"added-{index}", client.get_now(), features={"added": 1.5}), url)
        session.expect_equal("every scorer knows an added feature", reply.status, 200)
    wait_for_new_model(session)


def expect_reproducible(session: Session, version: int) -> None:
    answer = call_admin(session, f"/models/{version}/reproduce")
    session.expect_equal(f"version {version} is reproduced", answer["actual_sha256"], answer["expected_sha256"])


def call_admin(session: Session, path: str, body: Json | None = None) -> Json:
    return require_success(path, session.client.call("POST", f"/v1/admin{path}", body, timeout=120)).parse_json()
