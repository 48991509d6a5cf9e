"""A cluster that the previous release wrote under load is continued by this one."""

import random
import signal
import time

from checks.client import require_success, wait_until
from checks.cluster import Node
from checks.history import Payment
from checks.scenarios.faults import expect_progress, expect_refusal, restart, wait_for_new_model, wait_until_replicated
from checks.scenarios.operations import expect_reproducible
from checks.session import Session

# Enough for checkpoints, truncation, archived cuts and a closed longest window.
HISTORY_MODEL_COUNT = 25
OLD_NODE_SECONDS = 15


def write_history(session: Session, _: random.Random) -> None:
    client = session.client
    wait_until(f"version {HISTORY_MODEL_COUNT} exists", 120, lambda: client.list_manifests(HISTORY_MODEL_COUNT - 1))


def upgrade_after_stop(session: Session, _: random.Random) -> None:
    session.cluster.stop()
    start_upgraded(session, session.cluster.nodes)


def upgrade_after_crash(session: Session, _: random.Random) -> None:
    """Leaves the previous release's log and rounds for this one to replay."""
    session.cluster.kill(session.cluster.nodes)
    start_upgraded(session, session.cluster.nodes)


def start_new_node_early(session: Session, generator: random.Random) -> None:
    """A node of this release refuses to join the previous one, and leaves its disk usable by that release."""
    cluster = session.cluster
    for role in ("scorer", "joiner", "coordinator"):
        node = generator.choice(cluster.select(role))
        previous_command = node.command
        cluster.kill([node], signal.SIGTERM)
        cluster.replace_launcher([node], session.launcher)
        expect_refusal(session, node, "Stop every node")
        node.command = previous_command
        restart(session, [node])
        wait_until_replicated(session)
        expect_progress(session, [])


def leave_old_node_behind(session: Session, generator: random.Random) -> None:
    """A node that was down during the upgrade returns with the previous release. It must acknowledge no write."""
    cluster, client = session.cluster, session.client
    old_node = generator.choice(cluster.select("scorer"))
    cluster.stop()
    cluster.kill(cluster.nodes)
    upgraded_nodes = [node for node in cluster.nodes if node is not old_node]
    start_upgraded(session, upgraded_nodes)
    # The first start of this release counts as a reboot, so cuts wait for the absent node's zone (promise 1).
    for node in upgraded_nodes:
        if {"scorer", "coordinator"} & set(node.roles):
            require_success("nodes confirm", client.call("POST", f"/v1/admin/nodes/{node.id}/confirm"))
    expect_progress(session, [old_node])
    cluster.restart([old_node])
    for index in range(OLD_NODE_SECONDS):
        time.sleep(1)
        reply = client.score(Payment(f"old-release-{index}", client.get_now()), old_node.http_url)
        session.expect("the previous release acknowledges no write", reply.is_retryable, reply)
    expect_progress(session, [old_node])
    cluster.kill([old_node])
    start_upgraded(session, [old_node])


def reproduce_versions(session: Session, _: random.Random) -> None:
    """A new version is reproduced. So is one of the previous release, unless the learner has changed."""
    client, version = session.client, HISTORY_MODEL_COUNT // 2
    reply = client.call("POST", f"/v1/admin/models/{version}/reproduce", timeout=120)
    if reply.status == 409:
        session.expect_error("a version of another learner is refused", reply, 409, "learner version")
    else:
        expect_reproducible(session, version)
    wait_for_new_model(session)
    expect_reproducible(session, client.list_manifests()[-1]["version"])


def start_upgraded(session: Session, nodes: list[Node]) -> None:
    session.cluster.replace_launcher(nodes, session.launcher)
    restart(session, nodes)
