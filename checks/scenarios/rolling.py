"""Planned restarts and upgrades of one node at a time, which must fail no score."""

import contextlib
import math
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from checks.cluster import Node
from checks.grpc_transport import create_balanced_url
from checks.history import Payment, ScoreCall
from checks.reply import NO_REPLY
from checks.scenarios.faults import expect_progress, expect_refusal, restart, wait_until_replicated
from checks.scenarios.operations import call_admin
from checks.session import Session

STOCK_CLIENT_PERIOD_SECONDS = 0.02
# A channel to a single scorer fails its calls until it has reconnected.
RECONNECT_SECONDS = 1


@dataclass
class Downtime:
    node: Node
    start: float
    end: float = math.inf

    def explains_failure(self, call: ScoreCall) -> bool:
        is_target = call.url in (self.node.http_url, self.node.grpc_url)
        return is_target and call.status in (NO_REPLY, 503) and call.overlaps((self.start, self.end))


def restart_node_by_node(session: Session, _: random.Random) -> None:
    with expect_no_failed_score(session) as downtimes:
        for node in session.cluster.nodes:
            restart_gracefully(session, node, downtimes)


def upgrade_node_by_node(session: Session, _: random.Random) -> None:
    """Upgrades every node to the next protocol version, rolls every node back, upgrades again and finalizes."""
    cluster, client = session.cluster, session.client
    old_version = client.get_status()["protocol_version"]
    with expect_no_failed_score(session) as downtimes:
        for max_version in (old_version + 1, old_version, old_version + 1):
            for node in cluster.nodes:
                set_max_protocol_version(session, node, max_version)
                restart_gracefully(session, node, downtimes)
                if node is cluster.nodes[0]:
                    reply = client.call("POST", "/v1/admin/upgrade/finalize")
                    session.expect_error("mixed releases are not finalized", reply, 409, "runs an earlier release")
                    expect_progress(session, [])
            session.expect_equal("a restart keeps the version", client.get_status()["protocol_version"], old_version)
        finalized_version = call_admin(session, "/upgrade/finalize")["protocol_version"]
        session.expect_equal("finalize raises the version", finalized_version, old_version + 1)
        expect_progress(session, [])
    node = cluster.nodes[-1]
    for is_wiped in (False, True):
        cluster.kill([node], signal.SIGTERM)
        if is_wiped:
            cluster.wipe([node])
        set_max_protocol_version(session, node, old_version)
        expect_refusal(session, node, "labeljoin upgrade finalize")
    set_max_protocol_version(session, node, old_version + 1)
    restart(session, [node])


def restart_gracefully(session: Session, node: Node, downtimes: list[Downtime]) -> None:
    downtime = Downtime(node, time.monotonic())
    downtimes.append(downtime)
    session.cluster.kill([node], signal.SIGTERM)
    restart(session, [node])
    downtime.end = time.monotonic() + RECONNECT_SECONDS
    wait_until_replicated(session)


@contextlib.contextmanager
def expect_no_failed_score(session: Session) -> Iterator[list[Downtime]]:
    """
    Runs a stock gRPC client with the documented service config, which repeats no call and must see no failure. A call
    to a single scorer may fail only within one of that scorer's downtimes, which the caller adds to the yielded list.
    """
    client, stopped = session.client, threading.Event()
    balanced_url = create_balanced_url([str(node.grpc_address) for node in session.cluster.select("scorer")])

    def send_payments() -> None:
        while not stopped.wait(STOCK_CLIENT_PERIOD_SECONDS):
            reply = client.score(Payment(f"stock-{time.monotonic()}", client.get_now()), balanced_url)
            session.expect("a stock client has no failed score", reply.status == 200, reply)

    downtimes: list[Downtime] = []
    first_index = len(client.history.scores)
    with ThreadPoolExecutor(1) as pool:
        sender = pool.submit(send_payments)
        try:
            yield downtimes
        finally:
            stopped.set()
        sender.result()
    calls = client.history.scores[first_index:]
    stock_count = sum(call.url == balanced_url for call in calls)
    session.expect("both kinds of client have scored", 0 < stock_count < len(calls))
    failed_calls = [call for call in calls if call.status != 200]
    for call in failed_calls:
        is_explained = any(downtime.explains_failure(call) for downtime in downtimes)
        session.expect("only calls to a stopped scorer fail", is_explained, call)
    session.report.log(
        f"{stock_count} of {len(calls)} calls were the stock client's; {len(failed_calls)} failed in all"
    )


def set_max_protocol_version(session: Session, node: Node, version: int) -> None:
    """Makes the node's next process act as a release whose highest protocol version is `version`."""
    session.cluster.environments[node.id] = {"JAVA_TOOL_OPTIONS": f"-Dlabeljoin.protocol.maxVersion={version}"}
