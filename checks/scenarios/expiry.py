"""Rules 1 and 6: what `retention` removes, what it leaves, and unmatched labels."""

import time
from collections import Counter

from checks.client import wait_until
from checks.history import Label, Payment
from checks.session import Session
from checks.values import DAY, HOUR, parse_duration, parse_time

EXPIRY_LIMIT_SECONDS = 30
# No model is published from fewer examples.
PAYMENT_COUNT = 100


def run_expiry(session: Session) -> None:
    client = session.client
    retention, start = parse_duration(session.config.retention), client.get_now()
    for index in range(PAYMENT_COUNT):
        client.score(Payment(f"old-{index}", start))
    matched, late = Label("old-0", "customer", start + 1, "fraud"), Label("old-1", "issuer", start + HOUR, "fraud")
    early_time = start + retention - 5 * DAY
    orphan = Label("orphan", "customer", start, "fraud")
    early = Label("early", "customer", start, "fraud", event_time=early_time)
    for label in (matched, orphan, orphan, early):
        client.send_label(label)
    run_heartbeats(session, start + 2 * DAY)
    first_cut = client.flush()
    first_version = wait_until("a model is published", 10, lambda: client.find_manifest("1d", first_cut))["version"]

    run_heartbeats(session, early_time)
    client.send_label(late)
    client.score(Payment("early", early_time))
    cut = client.flush().number
    examples, unmatched, held_count = client.read_examples("1d", cut), read_unmatched(session), get_held_count(session)
    statuses = [client.call("GET", path).status for path in list_old_paths(first_cut.number, first_version)]
    session.expect("this step ended within retention", client.get_now() < start + retention - DAY // 2)
    positives = {example.record.request_id for example in examples if example.outcome.label}
    session.expect_equal("examples within retention", (len(examples), positives), (PAYMENT_COUNT, {"old-0", "old-1"}))
    session.expect_equal("labels within retention", (unmatched, held_count), (Counter(), 1))
    session.expect_equal("cuts and versions within retention", set(statuses), {200})

    run_heartbeats(session, start + retention + HOUR)
    session.expect_equal("a label is unmatched after retention", flush_and_read_unmatched(session), Counter([orphan]))
    session.expect_equal("an unmatched label is not held", get_held_count(session), 0)
    superseded_at = parse_time(client.list_manifests(first_version)[0]["effective_from"])
    check_expired_predictions(session, start)
    check_after_expiry(session, Counter([orphan]))
    run_heartbeats(session, superseded_at + retention)
    paths = list_old_paths(first_cut.number, first_version)
    wait_until(
        f"{paths} get 410", EXPIRY_LIMIT_SECONDS, lambda: all(client.call("GET", path).status == 410 for path in paths)
    )
    check_last_model(session, retention)


def check_last_model(session: Session, retention: int) -> None:
    """Without heartbeats no version follows, and the last one outlives `retention`."""
    client = session.client
    time.sleep(retention / 1000 / session.config.clock_speed + EXPIRY_LIMIT_SECONDS)
    newest = client.list_manifests()[-1]
    counts = [newest["windows"]["1d"][name] for name in ("example_count", "positive_count")]
    session.expect_equal("counts since the cluster's start", counts, [PAYMENT_COUNT + 2, 3])
    client.fetch(f"/v1/models/{newest['version']}/artifact")
    reply = client.score(Payment("last", client.get_now()))
    session.expect_equal("the last model never expires", reply.parse_json().get("model_version"), newest["version"])


def check_expired_predictions(session: Session, start: int) -> None:
    client = session.client

    def have_expired() -> bool:
        after_cut = max(0, client.flush().number - 5)
        paths = ["/v1/examples?window=1h", "/v1/examples?window=1d", f"/v1/example-changes?after_cut={after_cut}"]
        return not any(b'"old-' in client.fetch(path).body for path in paths)

    wait_until("expired predictions leave the example calls", EXPIRY_LIMIT_SECONDS, have_expired)
    session.expect_error("an expired prediction", client.call("GET", "/v1/predictions/old-2"), 404)
    session.expect_error("a retry after retention", client.score(Payment("old-2", start)), 400, "event_time")


def check_after_expiry(session: Session, unmatched: Counter[Label]) -> None:
    """An expired id takes no labels and passes none on, also across a restart of every node."""
    client = session.client
    client.send_label(Label("old-3", "customer", client.get_now(), "fraud"))
    client.score(Payment("old-0", client.get_now()))
    run_heartbeats(session, client.get_now() + 2 * DAY)
    client.flush()
    session.expect_equal("a label of an expired prediction is held", get_held_count(session), 1)
    examples = client.look_up("old-0").examples
    session.expect_equal("a reused id", [(item.outcome.label, item.revision) for item in examples], [(0, 1), (0, 1)])
    session.cluster.kill(session.cluster.nodes)
    session.cluster.start()
    listed = flush_and_read_unmatched(session)
    expiry_time = min(label.label_time for label in unmatched) + 2 * parse_duration(session.config.retention)
    session.expect("the restart ended before the unmatched labels expired", client.get_now() < expiry_time)
    session.expect("unmatched labels survive a restart", listed >= unmatched)


def run_heartbeats(session: Session, until: int) -> None:
    while True:
        now = session.client.get_now()
        session.client.send_heartbeats(now)
        if now >= until:
            return
        time.sleep(0.1)


def list_old_paths(cut: int, version: int) -> list[str]:
    return [f"/v1/cuts/{cut}", f"/v1/examples?window=1h&cut={cut}", f"/v1/models/{version}/artifact"]


def get_held_count(session: Session) -> int:
    return int(session.client.get_status()["held_label_count"])


def read_unmatched(session: Session) -> Counter[Label]:
    return Counter(map(Label.parse, session.client.fetch("/v1/unmatched-labels").parse_lines()))


def flush_and_read_unmatched(session: Session) -> Counter[Label]:
    session.client.flush()
    return read_unmatched(session)
