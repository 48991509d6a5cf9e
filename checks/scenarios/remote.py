"""Load on a given cluster, while its operator injects faults."""

import time
from pathlib import Path

from checks.history import Payment
from checks.scenarios.faults import wait_for_new_model, wait_until_replicated
from checks.session import Session
from checks.traffic import Traffic
from checks.transport import Transport


def run_remote(session: Session, seconds: int, rate: int, partition_file: Path | None) -> None:
    history = session.client.history
    with Traffic(session.client, rate, session.seed):
        deadline = time.monotonic() + seconds
        while (remaining := deadline - time.monotonic()) > 0:
            first_index = len(history.scores)
            time.sleep(min(10, remaining))
            statuses = [call.status for call in history.scores[first_index:]]
            cut = history.cut_reads[-1].cut.number if history.cut_reads else None
            version = history.manifest_reads[-1]["version"] if history.manifest_reads else 0
            session.report.log(f"{statuses.count(200)} of {len(statuses)} scores succeeded; cut {cut}; model {version}")
        wait_until_replicated(session)
        wait_for_new_model(session)
    if partition_file:
        history.controller_outages += read_periods(partition_file)
    session.verify_history()


def check_token_required(session: Session, anonymous: Transport) -> None:
    client = session.client
    body = Payment("anonymous", client.get_now()).to_json()
    for url in client.urls + client.grpc_urls:
        session.expect_error(f"a score without a token at {url}", anonymous.call(url, "POST", "/v1/score", body), 401)
        session.expect_error(f"a read without a token at {url}", anonymous.call(url, "GET", "/v1/status"), 401)


def read_periods(file: Path) -> list[tuple[float, float]]:
    """Converts the pairs of Unix times in `file` to the monotonic clock."""
    offset = time.monotonic() - time.time()
    instants = [float(word) + offset for word in file.read_text().split()]
    return list(zip(instants[::2], instants[1::2], strict=False))
