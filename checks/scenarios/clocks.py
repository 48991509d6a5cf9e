"""Wall clocks that are skewed and that step, through libfaketime. Monotonic clocks stay true."""

import random
import time
from pathlib import Path

from checks.cluster import Node, find_library
from checks.scenarios.faults import Step, expect_progress, restart, run_steps
from checks.session import Session
from checks.values import SECOND

# Beyond the retry horizon (10 s), and within the limit of rule 10 (60 s).
SMALL_OFFSET_SECONDS = 15
# Beyond that limit, and at speed 3,600 beyond `retention`.
LARGE_OFFSET_SECONDS = 7200
FAULT_SECONDS = 6


def run_clock_steps(session: Session) -> None:
    """Steps each zone's clocks in turn, so that the controller's and the trainer's are among them."""
    zones = session.cluster.list_zones()
    steps = [create_step(zone, sign * SMALL_OFFSET_SECONDS) for zone in zones for sign in (-1, 1)]
    install_clocks(session)
    run_steps(session, steps)
    send_future_watermarks(session)
    session.verify_history()


def run_clock_jumps(session: Session) -> None:
    zones = session.cluster.list_zones()
    install_clocks(session)
    run_steps(session, [create_step(zone, sign * LARGE_OFFSET_SECONDS) for zone in zones for sign in (-1, 1)])
    session.verify_history()


def run_clock_skew(session: Session) -> None:
    install_clocks(session)
    run_steps(session, [restart_with_skew])
    session.verify_history()


def run_fast_majority(session: Session) -> None:
    """Goes beyond the fault model: cut time follows a majority of the clocks."""
    install_clocks(session)
    set_offset(session, session.cluster.nodes, SMALL_OFFSET_SECONDS)
    time.sleep(FAULT_SECONDS)
    session.client.send_heartbeats(session.client.get_now())
    session.verify_history()


def install_clocks(session: Session) -> None:
    """Restarts the nodes with clocks that `set_offset` controls."""
    cluster = session.cluster
    set_offset(session, cluster.nodes, 0)
    for node in cluster.nodes:
        cluster.environments[node.id] = {
            "LD_PRELOAD": find_library("faketime/libfaketimeMT.so.1", "libfaketime"),
            "FAKETIME_TIMESTAMP_FILE": str(get_offset_file(session, node)),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            # Otherwise the JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    cluster.stop()
    restart(session, cluster.nodes)


def set_offset(session: Session, nodes: list[Node], offset_seconds: int) -> None:
    """Takes effect within 2 s."""
    for node in nodes:
        temporary_file = session.directory / "offset.tmp"
        temporary_file.write_text(f"{offset_seconds:+d}\n")
        temporary_file.replace(get_offset_file(session, node))


def get_offset_file(session: Session, node: Node) -> Path:
    return session.directory / f"{node.id}-clock-offset"


def create_step(zone: str, offset_seconds: int) -> Step:
    def step_clocks(session: Session, _: random.Random) -> None:
        nodes = session.cluster.select(zone=zone)
        session.report.log(f"zone {zone} is {offset_seconds:+d} s off")
        set_offset(session, nodes, offset_seconds)
        time.sleep(FAULT_SECONDS)
        expect_progress(session, [])
        set_offset(session, nodes, 0)
        time.sleep(FAULT_SECONDS)
        expect_progress(session, [])

    return step_clocks


def restart_with_skew(session: Session, generator: random.Random) -> None:
    """Restarts each zone in turn with a wrong clock, as after a boot before NTP has synchronized."""
    cluster = session.cluster
    for zone, sign in zip(generator.sample(cluster.list_zones(), 3), (1, -1, 1), strict=True):
        nodes = cluster.select(zone=zone)
        for offset_seconds in (sign * LARGE_OFFSET_SECONDS, 0):
            session.report.log(f"zone {zone} starts {offset_seconds:+d} s off")
            cluster.kill(nodes)
            set_offset(session, nodes, offset_seconds)
            restart(session, nodes)
            time.sleep(FAULT_SECONDS)
            expect_progress(session, [])


def send_future_watermarks(session: Session) -> None:
    """Sends every feed's watermark from the future to a scorer whose clock is as fast. No window may close early."""
    client, scorer = session.client, session.cluster.select("scorer")[0]
    set_offset(session, [scorer], SMALL_OFFSET_SECONDS)
    time.sleep(FAULT_SECONDS)
    watermark = client.get_now() + SMALL_OFFSET_SECONDS * SECOND * session.config.clock_speed
    for feed in session.config.list_feeds():
        session.expect_equal(
            "a watermark is clamped", client.send_labels(feed, [], watermark, scorer.http_url).status, 200
        )
    client.flush()
    # The frontiers follow a clamped watermark for 1 s, and must then stand still for the final reads.
    time.sleep(FAULT_SECONDS)
    client.flush()
