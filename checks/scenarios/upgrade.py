"""A cluster that the previous release wrote under load is continued by this one."""

import random
import signal

from checks.client import wait_until
from checks.cluster import Node
from checks.scenarios.faults import expect_progress, restart, wait_for_new_model, wait_until_replicated
from checks.scenarios.operations import expect_reproducible
from checks.session import Session

# Enough for checkpoints, truncation, archived cuts and a closed longest window.
HISTORY_MODEL_COUNT = 25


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


def upgrade_node_by_node(session: Session, generator: random.Random) -> None:
    """Follows the runbook. Scoring, the join and training must go on in every mixed cluster."""
    cluster = session.cluster
    for node in generator.sample(cluster.nodes, len(cluster.nodes)):
        session.report.log(f"upgrading {node.id}, {node.roles}")
        cluster.kill([node], signal.SIGTERM)
        expect_progress(session, [node])
        start_upgraded(session, [node])
        wait_until_replicated(session)
        expect_progress(session, [])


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
