"""Full disks, stalled disks and power loss, with each node on a `Volume`."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence

from checks.cluster import Node, find_library
from checks.scenarios.faults import (
    Step,
    create_fault_run,
    expect_progress,
    expect_scoring,
    restart,
    wait_for_checkpoint,
    wait_for_flush,
    wait_for_new_model,
    wait_until_replicated,
)
from checks.session import Session

# Longer than the 20 s after which the log replaces a member that cannot write.
FAULT_SECONDS = 25
POWER_LOSS_COUNT = 4
# Longer than the 10 s for which a starting coordinator waits for an absent one.
UNCONFIRMED_SECONDS = 15


def create_volume_run(steps: Sequence[Step], ignores_fsync: bool = False) -> Callable[[Session], None]:
    def run(session: Session) -> None:
        cluster = session.cluster
        cluster.move_to_volumes()
        for node in cluster.nodes if ignores_fsync else []:
            cluster.environments[node.id] = {"LD_PRELOAD": find_library("libeatmydata.so", "libeatmydata")}
        restart(session, cluster.nodes)
        create_fault_run(steps)(session)

    return run


def fill_each_zone(session: Session, _: random.Random) -> None:
    cluster = session.cluster
    for zone in cluster.list_zones():
        nodes = cluster.select(zone=zone)
        wait_until_replicated(session)
        with fill_disks(session, nodes):
            expect_progress(session, nodes)
        expect_recovery(session)


def fill_every_disk(session: Session, _: random.Random) -> None:
    """Writes may fail meanwhile. Every node must resume without a restart."""
    with fill_disks(session, session.cluster.nodes):
        pass
    expect_recovery(session)


def lose_zone_beside_full_disks(session: Session, generator: random.Random) -> None:
    """With one zone down and one full, each 200 needs the full zone's copy. Then the third zone loses its disks."""
    cluster = session.cluster
    down, full, lost = (cluster.select(zone=zone) for zone in generator.sample(cluster.list_zones(), 3))
    wait_until_replicated(session)
    cluster.kill(down)
    with fill_disks(session, full):
        cut_power(session, full + lost)
    cluster.wipe(lost)
    restart(session, down + full)
    confirm_disks(session, full)
    expect_progress(session, lost)
    restart(session, lost)


def stall_each_zone(session: Session, _: random.Random) -> None:
    cluster = session.cluster
    for zone in cluster.list_zones():
        nodes = cluster.select(zone=zone)
        wait_until_replicated(session)
        with contextlib.ExitStack() as stack:
            for node in nodes:
                cluster.volumes[node.id].freeze()
                stack.callback(cluster.volumes[node.id].thaw)
            expect_progress(session, nodes)
            wait_for_checkpoint(session, wait_for_flush(session))
            expect_progress(session, nodes)
        expect_recovery(session)


def cut_power_repeatedly(session: Session, generator: random.Random) -> None:
    """Cuts every node's power, and each second time again during the recovery."""
    cluster = session.cluster
    for index in range(POWER_LOSS_COUNT):
        cut_power(session, cluster.nodes)
        if index % 2:
            cluster.restart(cluster.nodes)
            time.sleep(generator.uniform(1, 6))
            cut_power(session, cluster.nodes)
        restart(session, cluster.nodes)
        wait_for_new_model(session)
        time.sleep(generator.uniform(0, 3))


def lose_zone_in_power_loss(session: Session, generator: random.Random) -> None:
    """With one zone down, cuts the others' power and wipes one. The remaining copy of each write must be durable."""
    cluster = session.cluster
    down, kept, lost = (cluster.select(zone=zone) for zone in generator.sample(cluster.list_zones(), 3))
    wait_until_replicated(session)
    cut_power(session, down)
    expect_progress(session, down)
    cut_power(session, kept + lost)
    cluster.wipe(lost)
    restart(session, down + kept)
    reply = session.client.try_flush(kept[0].http_url, timeout=UNCONFIRMED_SECONDS)
    session.expect("cuts wait for rebooted machines while a zone is away", reply.status != 200, reply)
    confirm_disks(session, down + kept)
    expect_progress(session, lost)
    restart(session, lost)


def lose_unsynced_writes(session: Session, _: random.Random) -> None:
    """Goes beyond the fault model, with `ignores_fsync`: only the writes before one consistent instant are durable."""
    cluster = session.cluster
    cluster.send_signal(cluster.nodes, signal.SIGSTOP)
    for volume in cluster.volumes.values():
        volume.sync()
    cluster.send_signal(cluster.nodes, signal.SIGCONT)
    time.sleep(1)
    cut_power(session, cluster.nodes)
    restart(session, cluster.nodes)


@contextlib.contextmanager
def fill_disks(session: Session, nodes: list[Node]) -> Iterator[None]:
    """Takes all space that the nodes have or release for `FAULT_SECONDS`, and returns it on exit."""
    volumes = [session.cluster.volumes[node.id] for node in nodes]
    first_index, deadline = len(session.client.history.scores), time.monotonic() + FAULT_SECONDS
    while time.monotonic() < deadline:
        for volume in volumes:
            volume.fill()
        time.sleep(0.2)
    statuses = [call.status for call in session.client.history.scores[first_index:]]
    session.report.log(
        f"with {[node.id for node in nodes]} full, {statuses.count(200)} of {len(statuses)} scores got 200"
    )
    yield
    for volume in volumes:
        volume.free()


def cut_power(session: Session, nodes: list[Node]) -> None:
    """Drops the unsynced writes of `nodes`. Their next start is one after a reboot."""
    cluster = session.cluster
    cluster.send_signal(nodes, signal.SIGSTOP)
    for node in nodes:
        cluster.volumes[node.id].cut_power()
    cluster.kill(nodes)
    for node in nodes:
        cluster.volumes[node.id].remount()
        cluster.reboot_machine(node)


def confirm_disks(session: Session, nodes: list[Node]) -> None:
    """Releases the cuts that wait for machines which have rebooted while a zone is away (promise 1)."""
    url = next(node.http_url for node in nodes if "scorer" in node.roles)
    session.cluster.run_command("nodes", "confirm", *(node.id for node in nodes), "--yes", f"--url={url}")


def expect_recovery(session: Session) -> None:
    exited = [node for node in session.cluster.nodes if not node.is_running()]
    session.expect_equal("nodes survive a full or stalled disk", [node.id for node in exited], [])
    restart(session, exited)
    wait_until_replicated(session)
    wait_for_new_model(session)
    expect_scoring(session, [])
