"""Disk faults on a cluster with a handful of writes, where no later traffic can hide a missed repair."""

from checks.history import Label, Payment
from checks.scenarios.faults import restart, wait_until_replicated
from checks.session import Session
from checks.values import DAY, HOUR


def run_idle_faults(session: Session) -> None:
    cluster, client = session.cluster, session.client
    start = client.get_now() - 10 * DAY
    # The first wipe hits a node that has stored nothing.
    for index, node in enumerate(cluster.nodes):
        cluster.kill([node])
        cluster.wipe([node])
        write_payment(session, f"wiped-{index}", start)
        cluster.start()
        wait_until_replicated(session)
    for index, node in enumerate(cluster.nodes):
        cluster.save_disks([node])
        write_payment(session, f"rolled-back-{index}", start)
        cluster.kill([node])
        cluster.restore_disks([node])
        restart(session, [node])
        wait_until_replicated(session)
    frontier = client.flush().frontiers["1h"]
    session.expect("a window that ignores every source follows the clock", (frontier or 0) > start + 9 * DAY, frontier)
    client.send_heartbeats(client.get_now())
    client.flush()
    cluster.stop()
    cluster.start()
    # The same inputs after the windows have closed.
    write_payment(session, "wiped-0", start)
    changes = session.verify_history().snapshot.changes
    session.expect_equal("one revision per payment and window", len(changes), 4 * len(cluster.nodes))


def write_payment(session: Session, request_id: str, event_time: int) -> None:
    session.client.send_label(Label(request_id, "issuer", event_time + 2 * HOUR, "fraud"))
    session.client.score(Payment(request_id, event_time, features={"amount": 2.5}))
