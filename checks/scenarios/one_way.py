"""Nodes whose connections work in one direction only, through the LD_PRELOAD library `shims/connection_faults.c`."""

import contextlib
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from checks.cluster import Node
from checks.scenarios.disk_calls import find_controller
from checks.scenarios.faults import create_fault_run, restart, wait_for_new_model, wait_until_replicated
from checks.session import Session
from checks.transport import Transport

SHIM_SOURCE = Path(__file__).parent.parent / "shims" / "connection_faults.c"
# From a node's HTTP port: the peer port, and ZooKeeper's three.
INTERNAL_PORT_OFFSETS = (2, 3, 4, 5)
TAKEOVER_SECONDS = 20
STEADY_SECONDS = 15


def run_one_way(session: Session) -> None:
    restart_with_shim(session)
    create_fault_run([block_each_duty])(session)


def restart_with_shim(session: Session) -> None:
    cluster = session.cluster
    library = Path(cluster.nodes[0].data_dir).parent / "connection_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-pthread", "-o", library, SHIM_SOURCE], check=True)
    for node in cluster.nodes:
        cluster.environments[node.id] = {"LD_PRELOAD": str(library), "CONNECTION_FAULT_FILE": str(get_fault_file(node))}
    cluster.stop()
    restart(session, cluster.nodes)


def block_each_duty(session: Session, generator: random.Random) -> None:
    """Blocks each direction of the controller and of a joiner. Neither is a scorer, which the clients would use."""
    cluster = session.cluster
    for duty, is_outbound in (("controller", True), ("controller", False), ("joiner", True), ("joiner", False)):
        wait_until_replicated(session)
        node = find_controller(session) if duty == "controller" else generator.choice(cluster.select("joiner"))
        description = f"no connections {'from' if is_outbound else 'to'} {duty} {node.id}"
        session.report.log(description)
        with block_connections(cluster.nodes, node, is_outbound):
            time.sleep(TAKEOVER_SECONDS)
            epoch = get_highest_epoch(session)
            wait_for_new_model(session)
            time.sleep(STEADY_SECONDS)
            session.expect_equal(f"{description}: the controller stays", get_highest_epoch(session), epoch)
            members = session.client.fetch("/v1/status").parse_json()["nodes"]
            down_ids = [member["id"] for member in members if member["state"] == "down"]
            session.expect_equal(f"{description}: only that node is down", down_ids, [node.id])


@contextlib.contextmanager
def block_connections(nodes: list[Node], node: Node, is_outbound: bool) -> Iterator[None]:
    others = [other for other in nodes if other is not node]
    senders, receivers = ([node], others) if is_outbound else (others, [node])
    ports = [(urlsplit(each.http_url).port or 0) + offset for each in receivers for offset in INTERNAL_PORT_OFFSETS]
    for sender in senders:
        get_fault_file(sender).write_text("".join(f" {port} " for port in ports))
    try:
        yield
    finally:
        for sender in senders:
            get_fault_file(sender).unlink()


def get_fault_file(node: Node) -> Path:
    return Path(f"{node.data_dir}.ports")


def get_highest_epoch(session: Session) -> float:
    return max(
        float(line.split()[1])
        for node in session.cluster.select("coordinator")
        for line in Transport().call(node.http_url, "GET", "/metrics", timeout=5).body.decode().splitlines()
        if line.startswith("labeljoin_controller_epoch ")
    )
