"""Rule 14 through every kind of fault, a change of the scorers and an added aggregate. Each value is audited."""

import random
import shutil
import signal
import time

from checks.client import wait_until
from checks.config import Aggregate
from checks.scenarios import one_way
from checks.scenarios.aggregates import AggregateRun
from checks.scenarios.faults import RECOVERY_SECONDS, restart
from checks.scenarios.operations import remove_drained_node
from checks.session import Session
from checks.values import Json

FAULT_SECONDS = 6
OUTAGE_SECONDS = 20
ADDED = Aggregate("card_added_sum", "count", "sum", "20m", "amount")


def run_aggregate_faults(session: Session) -> None:
    one_way.restart_with_shim(session)
    run, generator = AggregateRun(session), random.Random(session.seed)
    with run.send_traffic():
        for step in (cut_one_way, pause_zone, wipe_zone, kill_all_but_scorers, restart_all):
            session.report.log(step.__name__)
            step(run, generator)
            run.apply_cuts()
    restore_backup(session)
    with run.send_traffic():
        for step in (add_aggregate, replace_scorer, retire_aggregate):
            session.report.log(step.__name__)
            step(run, generator)
            run.apply_cuts()
    run.check_calls()


def cut_one_way(run: AggregateRun, generator: random.Random) -> None:
    cluster = run.session.cluster
    for is_outbound in (True, False):
        node = generator.choice(cluster.select("scorer"))
        with run.allow_missing([node]), one_way.block_connections(cluster.nodes, node, is_outbound):
            time.sleep(FAULT_SECONDS)
        run.apply_cuts()


def pause_zone(run: AggregateRun, generator: random.Random) -> None:
    cluster = run.session.cluster
    nodes = cluster.select(zone=generator.choice(cluster.list_zones()))
    with run.allow_missing(nodes):
        cluster.send_signal(nodes, signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        cluster.send_signal(nodes, signal.SIGCONT)


def wipe_zone(run: AggregateRun, generator: random.Random) -> None:
    cluster = run.session.cluster
    nodes = cluster.select(zone=generator.choice(cluster.list_zones()))
    cluster.kill(nodes)
    cluster.wipe(nodes)
    time.sleep(FAULT_SECONDS)
    restart(run.session, nodes)


def kill_all_but_scorers(run: AggregateRun, generator: random.Random) -> None:
    """Then one scorer too, so that the two others answer from rows that no cut has."""
    cluster = run.session.cluster
    nodes = [node for node in cluster.nodes if "scorer" not in node.roles]
    scorer = generator.choice(cluster.select("scorer"))
    cluster.kill(nodes)
    time.sleep(OUTAGE_SECONDS)
    cluster.kill([scorer])
    time.sleep(FAULT_SECONDS)
    restart(run.session, [*nodes, scorer])


def restart_all(run: AggregateRun, _: random.Random) -> None:
    cluster = run.session.cluster
    with run.allow_missing(cluster.nodes):
        cluster.kill(cluster.nodes)
        restart(run.session, cluster.nodes)
        run.apply_cuts()


def restore_backup(session: Session) -> None:
    """No traffic runs, so the backup has every acknowledged payment."""
    session.report.log("restore_backup")
    cluster, location = session.cluster, session.directory / "backups"
    cluster.run_command("backup", f"--to={location}", f"--url={session.client.urls[0]}")
    cluster.kill(cluster.nodes)
    shutil.rmtree(session.directory / "cluster")
    cluster.run_command("restore", f"--from={location}", f"--output={session.directory / 'cluster'}", "--insecure")
    cluster.environments.clear()
    cluster.start()


def add_aggregate(run: AggregateRun, generator: random.Random) -> None:
    """A coordinator restarts while the aggregate is built."""
    session = run.session
    options = (f"--key={ADDED.key}", f"--function={ADDED.function}", f"--feature={ADDED.feature}")
    run_command(session, "add", ADDED.name, *options, f"--window={ADDED.window}")
    coordinator = generator.choice(session.cluster.select("coordinator"))
    session.cluster.kill([coordinator])
    restart(session, [coordinator])
    wait_until("the aggregate is active", RECOVERY_SECONDS, lambda: get_added_state(session) == "active")
    run.added_spans[ADDED] = (time.monotonic(), float("inf"))


def replace_scorer(run: AggregateRun, generator: random.Random) -> None:
    """Adds a scorer to each zone, removes an original one, and then kills a new one."""
    session, cluster = run.session, run.session.cluster
    removed = generator.choice(cluster.select("scorer"))
    cluster.node_count += 3
    cluster.start()
    session.client.urls = [node.http_url for node in cluster.select("scorer") if node.id != removed.id]
    session.client.fetch(f"/v1/admin/nodes/{removed.id}/drain", {})
    remove_drained_node(session, removed.id)
    removed = next(node for node in cluster.nodes if node.id == removed.id)
    cluster.kill([removed])
    cluster.nodes.remove(removed)
    run.apply_cuts()
    holder_ids = {copy["node"] for copy in fetch_status(session)["aggregate_copies"]}
    session.expect_equal("every scorer has a copy", holder_ids, {node.id for node in cluster.select("scorer")})
    session.report.log(run_command(session, "copies"))
    killed = cluster.select("scorer")[-1]
    cluster.kill([killed])
    time.sleep(FAULT_SECONDS)
    restart(session, [killed])


def retire_aggregate(run: AggregateRun, _: random.Random) -> None:
    session = run.session
    run.added_spans[ADDED] = (run.added_spans[ADDED][0], time.monotonic())
    run_command(session, "retire", ADDED.name)
    wait_until("the aggregate is retired", RECOVERY_SECONDS, lambda: get_added_state(session) == "retired")
    run.apply_cuts()


def get_added_state(session: Session) -> str:
    return str(fetch_status(session)["aggregates"][-1]["state"])


def fetch_status(session: Session) -> Json:
    return session.client.fetch("/v1/status").parse_json()


def run_command(session: Session, *arguments: str) -> str:
    return session.cluster.run_command("aggregates", *arguments, f"--url={session.client.urls[0]}")
