"""Planned restarts and upgrades of one node at a time, which must fail no score."""

import contextlib
import math
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from checks.client import get_lookup_path, require_success
from checks.cluster import Node
from checks.grpc_transport import create_balanced_url
from checks.history import Payment, ScoreCall
from checks.reply import NO_REPLY
from checks.scenarios.aggregates import AggregateRun
from checks.scenarios.faults import expect_progress, expect_refusal, restart, wait_for_new_model, wait_until_replicated
from checks.scenarios.operations import call_admin
from checks.session import Session

STOCK_CLIENT_PERIOD_SECONDS = 0.02
# A channel to a single scorer fails its calls until it has reconnected.
RECONNECT_SECONDS = 1
HEARTBEAT_LAG_MS = 300_000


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
    """Rolls from this build to itself, acting as a release with the next protocol version."""
    old_version = session.client.get_status()["protocol_version"]

    def select_release(node: Node, is_new: bool) -> None:
        option = f"-Dlabeljoin.protocol.maxVersion={old_version + is_new}"
        session.cluster.environments[node.id] = {"JAVA_TOOL_OPTIONS": option}

    roll_and_finalize(session, select_release)


def upgrade_from_previous_release(session: Session, _: random.Random) -> None:
    """Rolls from the build that created the cluster to this one."""
    previous_commands = {node.id: node.command for node in session.cluster.nodes}

    def select_release(node: Node, is_new: bool) -> None:
        node.command = previous_commands[node.id]
        if is_new:
            session.cluster.replace_launcher([node], session.launcher)

    roll_and_finalize(session, select_release)


def upgrade_with_aggregates(session: Session) -> None:
    """Checks every aggregate through that upgrade, on a cluster that has a policy and an erasure."""
    client, run = session.client, AggregateRun(session)
    call_admin(session, "/policy", {"threshold": 0.5})
    erased = Payment("erased", client.get_now())
    require_success("/v1/score", client.score(erased, client.choose_url()))
    id_file = session.directory / "erased-ids"
    id_file.write_text(f"{erased.request_id}\n")
    session.cluster.run_command("erase", f"--request-ids={id_file}", f"--url={session.cluster.nodes[0].http_url}")
    stopped = threading.Event()

    def send_heartbeats() -> None:
        while not stopped.wait(1):
            client.send_heartbeats(client.get_now() - HEARTBEAT_LAG_MS)

    with ThreadPoolExecutor(1) as pool, run.send_traffic():
        heartbeats = pool.submit(send_heartbeats)
        try:
            wait_for_new_model(session)
            upgrade_from_previous_release(session, random.Random(session.seed))
        finally:
            stopped.set()
        heartbeats.result()
        run.apply_cuts()
    run.check_calls()
    require_success("/v1/score", client.score(erased, client.choose_url()))
    client.flush()
    session.expect_error("an erased id stays erased", client.call("GET", get_lookup_path(erased.request_id)), 404)
    reply = client.call("POST", "/v1/score", Payment("decided", client.get_now()).to_json())
    session.expect("the policy stays", "decision" in reply.parse_json(), reply)


def roll_and_finalize(session: Session, select_release: Callable[[Node, bool], None]) -> None:
    """
    Upgrades every node, rolls every node back, upgrades again and finalizes. `select_release(node, is_new)` chooses
    the release of the node's next process.
    """
    cluster, client = session.cluster, session.client
    old_version = client.get_status()["protocol_version"]
    with expect_no_failed_score(session) as downtimes:
        for is_new in (True, False, True):
            for node in cluster.nodes:
                select_release(node, is_new)
                restart_gracefully(session, node, downtimes)
                if node is cluster.nodes[0]:
                    reply = client.call("POST", "/v1/admin/upgrade/finalize")
                    session.expect_error("mixed releases are not finalized", reply, 409, "runs an earlier release")
                if node in (cluster.nodes[0], cluster.nodes[-1]):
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
        select_release(node, False)
        expect_refusal(session, node, "labeljoin upgrade finalize")
    select_release(node, True)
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
