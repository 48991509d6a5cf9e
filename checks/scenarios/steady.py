"""Load without faults, and then faults that are planted in its record."""

import time

from checks.history import Payment
from checks.planted import list_undetected_faults
from checks.scenarios.faults import RATE, wait_for_new_model
from checks.session import Session
from checks.traffic import Traffic
from checks.values import parse_time

LOAD_SECONDS = 30


def run_steady(session: Session) -> None:
    client = session.client
    with Traffic(client, RATE, session.seed):
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            wait_for_new_model(session)
            score_around_switch(session)
    session.expect_equal("failed score calls", [call for call in client.history.scores if call.status != 200], [])
    evidence = session.verify_history()
    for fault in list_undetected_faults(evidence):
        session.report.add_violation("a planted fault is not detected", fault)


def score_around_switch(session: Session) -> None:
    """Scores at every scorer 1 ms before and at the newest `effective_from`, as soon as it has passed."""
    client = session.client
    effective_from = parse_time(client.list_manifests()[-1]["effective_from"])
    time.sleep(max(0, effective_from - client.get_now()) / 1000 / session.config.clock_speed)
    for event_time in (effective_from - 1, effective_from):
        for url in client.urls + client.grpc_urls:
            client.score(Payment(f"switch-{event_time}", event_time, "hot", {"amount": 20.0}), url)
