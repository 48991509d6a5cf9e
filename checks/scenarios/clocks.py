"""Wall clocks that are skewed and that step, through libfaketime. Monotonic clocks stay true."""

import random
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from checks.client import get_lookup_path, wait_until
from checks.cluster import Node, find_library
from checks.history import Payment
from checks.scenarios.faults import Step, expect_progress, expect_scoring, restart, run_steps
from checks.session import Session
from checks.values import SECOND, parse_time

# Beyond the retry horizon (10 s), and within the limit of rule 10 (60 s).
SMALL_OFFSET_SECONDS = 15
# Beyond that limit, and at speed 3,600 beyond `retention`.
LARGE_OFFSET_SECONDS = 7200
YEARS_OFFSET_SECONDS = 2 * 365 * 86_400
FAULT_SECONDS = 6
# Longer than the 30 s within which expired predictions leave the example calls.
EXPIRY_SECONDS = 45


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


def create_clock_crash_run(offset_seconds: int) -> Callable[[Session], None]:
    def run(session: Session) -> None:
        install_clocks(session)
        run_steps(session, [create_crash_step(sign * offset_seconds) for sign in (1, -1)])
        session.verify_history()

    return run


def create_all_zones_run(offset_seconds: int) -> Callable[[Session], None]:
    """Every zone is wrong, also through a crash. Once the clocks are corrected, everything must be back."""

    def run(session: Session) -> None:
        client, cluster = session.client, session.cluster
        install_clocks(session)
        run_steps(session, [lambda *_: time.sleep(2 * FAULT_SECONDS)])
        set_offset(session, cluster.nodes, offset_seconds)
        for is_after_crash in (False, True):
            if is_after_crash:
                cluster.kill(cluster.nodes)
                restart(session, cluster.nodes)
            statuses: Counter[int] = Counter()
            for index in range(EXPIRY_SECONDS):
                time.sleep(1)
                payment = Payment(f"wrong-time-{is_after_crash}-{index}", client.get_now())
                reply = client.score(payment, client.choose_url())
                statuses[reply.status] += 1
                session.expect("a valid payment gets no 400", reply.status != 400, reply)
            session.report.log(f"valid payments got {dict(statuses)}")
        set_offset(session, cluster.nodes, 0)

        def is_corrected(url: str) -> bool:
            reply = client.call("GET", "/v1/status", url=url)
            text = reply.parse_json()["now"] if reply.status == 200 else "-"
            # At a high speed, the wrong time may be before the year 0.
            now = 0 if text.startswith("-") else parse_time(text)
            return abs(now - client.get_now()) < SECOND * session.config.clock_speed

        wait_until("the cluster clock is right", 60, lambda: all(map(is_corrected, client.urls)))
        time.sleep(FAULT_SECONDS)
        client.send_heartbeats(client.get_now())
        expect_scoring(session, [])
        expect_old_payments(session)
        run_steps(session, [])
        session.verify_history()

    return run


def create_crash_step(offset_seconds: int) -> Step:
    def crash_with_wrong_zone(session: Session, generator: random.Random) -> None:
        """Kills every node. The zone with the wrong clocks returns first, and the third zone last."""
        cluster = session.cluster
        wrong, second, third = (cluster.select(zone=zone) for zone in generator.sample(cluster.list_zones(), 3))
        session.report.log(f"zone {wrong[0].zone} starts {offset_seconds:+d} s off")
        cluster.kill(cluster.nodes)
        set_offset(session, wrong, offset_seconds)
        cluster.restart(wrong)
        time.sleep(FAULT_SECONDS)
        cluster.restart(second)
        cluster.wait_until_ready(wrong + second)
        time.sleep(3 * FAULT_SECONDS)
        expect_progress(session, third)
        expect_old_payments(session)
        restart(session, third)
        expect_progress(session, [])
        expect_old_payments(session)
        cluster.kill(cluster.nodes)
        restart(session, cluster.nodes)
        time.sleep(FAULT_SECONDS)
        expect_progress(session, [])
        expect_old_payments(session)
        set_offset(session, wrong, 0)
        time.sleep(FAULT_SECONDS)

    return crash_with_wrong_zone


def expect_old_payments(session: Session) -> None:
    for call in [call for call in session.client.history.scores if call.status == 200][:30]:
        reply = session.client.call("GET", get_lookup_path(call.payment.request_id))
        session.expect("no payment is hidden", reply.status == 200 and reply.parse_json()["records"], reply)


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
