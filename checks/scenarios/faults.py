"""Process and disk faults under load. Each step leaves every node running."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from checks.client import wait_until
from checks.cluster import Node
from checks.history import Label, Payment
from checks.session import Session
from checks.traffic import Traffic

RATE = 60
RECOVERY_SECONDS = 120
PROBE_LIMIT_SECONDS = 2.0
# By docs/internals/log.md, an append that began before the scorer noticed its peers' failure fails after this long.
STALLED_APPEND_SECONDS = 3

Step = Callable[[Session, random.Random], None]


def create_fault_run(steps: Sequence[Step]) -> Callable[[Session], None]:
    def run(session: Session) -> None:
        run_steps(session, steps)
        session.verify_history()

    return run


def run_steps(session: Session, steps: Sequence[Step]) -> None:
    generator = random.Random(session.seed)
    with Traffic(session.client, RATE, session.seed):
        wait_for_new_model(session)
        for step in steps:
            session.report.log(step.__name__)
            step(session, generator)
        wait_until_replicated(session)
        wait_for_new_model(session)


def kill_nodes(session: Session, generator: random.Random) -> None:
    """Kills the active trainer, and then a node of each other role."""
    cluster = session.cluster
    for role in ("trainer", "scorer", "joiner"):
        node = find_trainer(session) if role == "trainer" else generator.choice(cluster.select(role))
        cluster.kill([node])
        expect_progress(session, [node])
        restart(session, [node])


def pause_nodes(session: Session, generator: random.Random) -> None:
    """Pauses the active trainer and then a zone, for longer than every failure timeout."""
    cluster = session.cluster
    for nodes in ([find_trainer(session)], cluster.select(zone=generator.choice(cluster.list_zones()))):
        cluster.send_signal(nodes, signal.SIGSTOP)
        try:
            expect_progress(session, nodes)
            time.sleep(5)
        finally:
            cluster.send_signal(nodes, signal.SIGCONT)
        time.sleep(2)


def pause_briefly(session: Session, generator: random.Random) -> None:
    """Pauses random nodes for about as long as the failure timeouts."""
    for _ in range(10):
        nodes = generator.sample(session.cluster.nodes, generator.choice([1, 1, 2]))
        session.cluster.send_signal(nodes, signal.SIGSTOP)
        time.sleep(generator.uniform(0.2, 3))
        session.cluster.send_signal(nodes, signal.SIGCONT)
        time.sleep(generator.random())


def kill_everything(session: Session, _: random.Random) -> None:
    session.cluster.kill(session.cluster.nodes)
    session.cluster.start()
    expect_scoring(session, [])
    wait_for_new_model(session)


def leave_one_zone(session: Session, generator: random.Random) -> None:
    cluster, client = session.cluster, session.client
    zone = generator.choice(cluster.list_zones())
    others = [node for node in cluster.nodes if node.zone != zone]
    cluster.kill(others)
    for node in cluster.select("scorer", zone):
        body = Payment("one-zone", client.get_now())
        reply = client.score(body, node.http_url, STALLED_APPEND_SECONDS + 1)
        session.expect_error("a score as the second zone fails", reply, 503)
        session.expect_error("a score with one zone left", client.score(body, node.http_url), 503)
        label = Label("one-zone", "customer", client.get_now(), "fraud")
        reply = client.send_labels(("customer", 0), [label], url=node.http_url)
        session.expect_error("a label with one zone left", reply, 503)
    returning = [node for node in others if node.zone == others[0].zone]
    absent = [node for node in others if node not in returning]
    restart(session, returning)
    expect_progress(session, absent)
    restart(session, absent)


def lose_zones_in_turn(session: Session, generator: random.Random) -> None:
    """Wipes each zone as soon as `under_replicated_count` is 0 after the one before."""
    cluster = session.cluster
    for index, zone in enumerate(generator.sample(cluster.list_zones(), 3)):
        wait_until_replicated(session)
        nodes = cluster.select(zone=zone)
        cluster.kill(nodes)
        cluster.wipe(nodes)
        if index != 1:
            expect_progress(session, nodes)
            session.expect("a lost zone is under-replicated", session.client.get_status()["under_replicated_count"])
        restart(session, nodes)


def restore_older_disks(session: Session, generator: random.Random) -> None:
    """Rolls a zone back, and restarts it while the only other zone with the newest writes is paused."""
    cluster = session.cluster
    rolled_back, lagging, current = (cluster.select(zone=zone) for zone in generator.sample(cluster.list_zones(), 3))
    wait_until_replicated(session)
    cluster.save_disks(rolled_back)
    cluster.kill(lagging)
    expect_progress(session, lagging)
    cluster.send_signal(current, signal.SIGSTOP)
    pause_start = time.monotonic()
    try:
        cluster.kill(rolled_back)
        cluster.restore_disks(rolled_back)
        cluster.restart(rolled_back + lagging)
        time.sleep(20)
    finally:
        cluster.send_signal(current, signal.SIGCONT)
    # Only the paused zone knows the newest versions. The others get one second to hear from it.
    session.client.history.cut_off_periods.append((pause_start, time.monotonic() + 1))
    cluster.wait_until_ready(cluster.nodes)
    wait_until_replicated(session)
    cluster.kill(current)
    cluster.wipe(current)
    expect_progress(session, current)
    restart(session, current)


def lose_zone_in_total_crash(session: Session, generator: random.Random) -> None:
    """Kills every node and wipes a zone. The other two must serve every acknowledged write without it."""
    cluster = session.cluster
    wait_until_replicated(session)
    lost = cluster.select(zone=generator.choice(cluster.list_zones()))
    cluster.kill(cluster.nodes)
    cluster.wipe(lost)
    restart(session, [node for node in cluster.nodes if node not in lost])
    expect_progress(session, lost)
    cluster.start()


def damage_one_zone(session: Session, generator: random.Random) -> None:
    """Deletes each subdirectory of a zone's disks in turn, and then flips a bit in every file."""
    cluster = session.cluster
    nodes = cluster.select(zone=generator.choice(cluster.list_zones()))
    names = {path.name for node in nodes for path in Path(node.data_dir).iterdir() if path.is_dir()}
    for name in [*sorted(names), None]:
        wait_until_replicated(session)
        cluster.kill(nodes)
        for node in nodes:
            if name is None:
                flip_bits(Path(node.data_dir), generator)
            elif Path(node.data_dir, name).exists():
                shutil.rmtree(Path(node.data_dir, name))
        restart(session, nodes)
        expect_progress(session, [])


def flip_bits(directory: Path, generator: random.Random) -> None:
    for path in sorted(directory.rglob("*")):
        if path.is_file() and (content := bytearray(path.read_bytes())):
            # Preallocated files end in zeros, where a flipped bit would test little.
            content[generator.randrange(max(1, len(content.rstrip(b"\0"))))] ^= 1
            path.write_bytes(content)


def crash_randomly(session: Session, generator: random.Random) -> None:
    """Kills and restarts random nodes of any zones, without waiting for a recovery."""
    cluster = session.cluster
    for _ in range(12):
        nodes = generator.sample(cluster.nodes, generator.randint(1, len(cluster.nodes) * 2 // 3))
        cluster.kill(nodes)
        time.sleep(generator.random())
        cluster.restart(nodes)
        time.sleep(generator.uniform(0.5, 6))
    cluster.wait_until_ready(cluster.nodes)


def pause_all_but_scorers(session: Session, _: random.Random) -> None:
    """Promise 5 with peers that hang instead of refusing, also for requests that would be looked up in the join."""
    cluster = session.cluster
    others = [node for node in cluster.nodes if "scorer" not in node.roles]
    cluster.send_signal(others, signal.SIGSTOP)
    try:
        for _round in range(8):
            expect_scoring(session, others)
            expect_scoring(session, others, age_ms=2 * session.config.retry_horizon_ms)
            time.sleep(1)
    finally:
        cluster.send_signal(others, signal.SIGCONT)
    wait_for_new_model(session)


def leave_only_scorers(session: Session, generator: random.Random) -> None:
    """Promise 5, with restarts of one and of all scorers, and with only two of them left."""
    cluster = session.cluster
    scorers = generator.sample(cluster.select("scorer"), 3)
    others = [node for node in cluster.nodes if node not in scorers]
    served_version = session.client.get_status()["model_version"]
    cluster.kill(others)
    time.sleep(2)
    versions = expect_scoring(session, others)
    for restarted, absent in ((scorers[:1], []), (scorers[:2], scorers[2:])):
        cluster.kill(restarted + absent)
        restart(session, restarted)
        versions |= expect_scoring(session, others + absent)
    session.expect("the last model serves", len(versions) == 1 and min(versions) >= served_version, versions)
    # Until the wiped scorer is refilled, its zone counts as failed, so the others must all be up.
    restart(session, scorers[2:])
    cluster.kill(scorers[:1])
    cluster.wipe(scorers[:1])
    restart(session, scorers[:1])
    session.expect_equal("a wiped scorer serves the last model", expect_scoring(session, others), versions)
    cluster.start()


def leave_scorer_without_group(session: Session, generator: random.Random) -> None:
    """Of two scorers per zone, kills one zone's and one more, with every other role. Then that zone loses its disks."""
    cluster = session.cluster
    lost_zone, other_zone = generator.sample(cluster.list_zones(), 2)
    scorers = [node for node in cluster.select("scorer") if node.zone != lost_zone]
    scorers.remove(generator.choice(cluster.select("scorer", other_zone)))
    absent = [node for node in cluster.nodes if node not in scorers]
    wait_until_replicated(session)
    cluster.kill(absent)
    time.sleep(3)
    for _ in range(5):
        expect_scoring(session, absent)
        time.sleep(1)
    cluster.kill(scorers)
    cluster.wipe(cluster.select(zone=lost_zone))
    cluster.start()


def restart(session: Session, nodes: list[Node]) -> None:
    session.cluster.restart(nodes)
    session.cluster.wait_until_ready(nodes)


def find_trainer(session: Session) -> Node:
    trainer_id = wait_until("a trainer is active", 60, lambda: session.client.get_status()["trainer_node"])
    return next(node for node in session.cluster.nodes if node.id == trainer_id)


def expect_scoring(session: Session, absent: list[Node], age_ms: int = 0) -> set[int]:
    """Expects prompt 200s, without retries, from every scorer that is not `absent`. Returns their versions."""
    client, versions = session.client, set()
    for node in session.cluster.select("scorer"):
        for _ in range(0 if node in absent else 20):
            start = time.monotonic()
            reply = client.score(Payment(f"probe-{start}", client.get_now() - age_ms), node.http_url)
            seconds = time.monotonic() - start
            is_prompt = reply.status == 200 and seconds < PROBE_LIMIT_SECONDS
            session.expect("scoring goes on", is_prompt, f"{node.id} took {seconds:.2f} s for {reply}")
            if reply.status == 200:
                versions.add(reply.parse_json()["model_version"])
    return versions


def expect_refusal(session: Session, node: Node, message: str) -> None:
    log_file = session.cluster.get_restart_log(node)
    offset = log_file.stat().st_size if log_file.exists() else 0
    session.cluster.restart([node])
    wait_until(f"{node.id} has exited", 60, lambda: not node.is_running())
    output = log_file.read_bytes()[offset:].decode()
    session.expect("the refusal names the remedy", message in output, output[-1000:])
    expect_progress(session, [node])


def expect_progress(session: Session, absent: list[Node]) -> None:
    expect_scoring(session, absent)
    wait_for_new_model(session)


def wait_for_new_model(session: Session) -> None:
    """Waits for a version that was trained on a cut from after this call began."""
    start = time.monotonic()
    wait_for_model(session, wait_for_flush(session))
    session.report.log(f"a new model after {time.monotonic() - start:.1f} s")


def wait_for_flush(session: Session) -> int:
    client = session.client

    def try_flush() -> int | None:
        reply = client.try_flush(client.choose_url(), timeout=3)
        return reply.parse_json()["cut"] if reply.status == 200 else None

    return wait_until("a flush succeeds", RECOVERY_SECONDS, try_flush)


def wait_until_replicated(session: Session) -> None:
    start = time.monotonic()
    client = session.client
    wait_until(
        "under_replicated_count is 0", RECOVERY_SECONDS, lambda: not client.get_status()["under_replicated_count"]
    )
    session.report.log(f"under_replicated_count is 0 after {time.monotonic() - start:.1f} s")


def wait_for_checkpoint(session: Session, cut: int) -> None:
    def is_checkpointed() -> bool:
        return bool(session.client.fetch("/v1/status").parse_json()["checkpointed_cut"] >= cut)

    wait_until(f"cut {cut} is checkpointed", RECOVERY_SECONDS, is_checkpointed)


def wait_for_model(session: Session, cut: int) -> None:
    """Waits for a version that was trained on `cut` or a later one."""
    client = session.client

    def has_model() -> bool:
        known = client.history.manifest_reads
        client.list_manifests(known[-1]["version"] if known else 0, client.choose_url(), timeout=2)
        return bool(known) and known[-1]["cut"] >= cut

    wait_until(f"a model has cut {cut}", RECOVERY_SECONDS, has_model)
