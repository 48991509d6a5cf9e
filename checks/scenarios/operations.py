"""The runbook's operations under load."""

import random
import signal
import time

from checks.client import require_success, wait_until
from checks.cluster import Node
from checks.history import Payment
from checks.scenarios.faults import (
    RECOVERY_SECONDS,
    expect_progress,
    expect_refusal,
    expect_scoring,
    restart,
    wait_for_new_model,
    wait_until_replicated,
)
from checks.session import Session
from checks.values import Json

# Longer than the lead of a version's `effective_from`, and than several training rounds.
SETTLING_SECONDS = 4


def restart_node_by_node(session: Session, _: random.Random) -> None:
    for node in session.cluster.nodes:
        restart_gracefully(session, node)


def restart_gracefully(session: Session, node: Node) -> None:
    """A scorer answers its open requests before it stops, and the others fail none."""
    history = session.client.history
    first_index = len(history.scores)
    session.cluster.kill([node], signal.SIGTERM)
    restart(session, [node])
    wait_until_replicated(session)
    calls = [call for call in history.scores[first_index:] if call.url not in (node.http_url, node.grpc_url)]
    failed = [call for call in calls if call.status != 200]
    session.expect("a rolling restart fails no request", calls and not failed, f"{node.id}: {failed[:2]}")
    # A call that was sent to this node may still be in flight.
    time.sleep(1)


def upgrade_node_by_node(session: Session, _: random.Random) -> None:
    """Upgrades every node to the next protocol version, rolls every node back, upgrades again and finalizes."""
    cluster, client = session.cluster, session.client
    old_version = client.get_status()["protocol_version"]
    for max_version in (old_version + 1, old_version, old_version + 1):
        for node in cluster.nodes:
            set_max_protocol_version(session, node, max_version)
            restart_gracefully(session, node)
            if node is cluster.nodes[0]:
                reply = client.call("POST", "/v1/admin/upgrade/finalize")
                session.expect_error("mixed releases are not finalized", reply, 409, "runs an earlier release")
                expect_progress(session, [])
        session.expect_equal("a restart keeps the version", client.get_status()["protocol_version"], old_version)
    finalized_version = call_admin(session, "/upgrade/finalize")["protocol_version"]
    session.expect_equal("finalize raises the version", finalized_version, old_version + 1)
    node = cluster.nodes[-1]
    for is_wiped in (False, True):
        cluster.kill([node], signal.SIGTERM)
        if is_wiped:
            cluster.wipe([node])
        set_max_protocol_version(session, node, old_version)
        expect_refusal(session, node, "labeljoin upgrade finalize")
    set_max_protocol_version(session, node, old_version + 1)
    restart(session, [node])


def set_max_protocol_version(session: Session, node: Node, version: int) -> None:
    """Makes the node's next process act as a release whose highest protocol version is `version`."""
    session.cluster.environments[node.id] = {"JAVA_TOOL_OPTIONS": f"-Dlabeljoin.protocol.maxVersion={version}"}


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
