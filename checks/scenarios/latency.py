"""Promise 5's latency bound, and the failover times of docs/latency.md. Both need otherwise idle cores."""

import functools
import json
import multiprocessing
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass

from checks.cluster import Node
from checks.history import Clock, Label, Payment, ScoreCall
from checks.scenarios.faults import (
    find_trainer,
    restart,
    run_steps,
    wait_for_flush,
    wait_for_new_model,
    wait_until_replicated,
)
from checks.session import Session
from checks.transport import Transport

P99_LIMIT_MS = 25
JOINER_FAILOVER_SECONDS = 5
TRAINER_FAILOVER_SECONDS = 10

PROBE_RATE = 200
PROBE_THREAD_COUNT = 32
PHASE_SECONDS = 10
REPLAY_LABEL_COUNT = 5000


@dataclass(frozen=True)
class Sample:
    due: float
    call: ScoreCall


class Probe:
    """Scores open loop, without retries, from a process of its own, so that the checker's threads add no latency."""

    def __init__(self, session: Session, pool: ProcessPoolExecutor) -> None:
        self._session = session
        self._pool = pool

    def measure_p99_ms(self, phase: str, scorers: list[Node], action: Callable[[], object] = lambda: None) -> float:
        """Runs `action` during the probe. Latency runs from the intended send time, and is infinite without a 200."""
        history = self._session.client.history
        urls = [url for node in scorers for url in (node.http_url, node.grpc_url)]
        future = self._pool.submit(_send_probes, urls, history.clock)
        action()
        samples = future.result()
        history.scores += [sample.call for sample in samples]
        latencies = sorted(
            1000 * (sample.call.end - sample.due) if sample.call.status == 200 else float("inf") for sample in samples
        )
        lags = sorted(1000 * (sample.call.start - sample.due) for sample in samples)
        p99_index = len(samples) * 99 // 100
        self._session.report.log(
            f"{phase}: p50 {latencies[len(samples) // 2]:.1f} ms, p99 {latencies[p99_index]:.1f} ms, "
            f"maximum {latencies[-1]:.1f} ms; the probe's own p99 lag is {lags[p99_index]:.1f} ms"
        )
        return latencies[p99_index]

    def expect_bound(self, phase: str, scorers: list[Node], action: Callable[[], object] = lambda: None) -> None:
        p99_ms = self.measure_p99_ms(phase, scorers, action)
        self._session.expect("latency", p99_ms <= P99_LIMIT_MS, f"{phase}: p99 {p99_ms:.1f} ms, over {P99_LIMIT_MS} ms")


def run_latency(session: Session) -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        probe = Probe(session, pool)

        def measure_latency(session: Session, _: random.Random) -> None:
            measure_phases(session, probe)

        run_steps(session, [measure_latency])
    session.verify_history()


def measure_phases(session: Session, probe: Probe) -> None:
    cluster = session.cluster
    scorers = cluster.select("scorer")
    others = [node for node in cluster.nodes if node not in scorers]
    probe.measure_p99_ms("warm-up, which is not judged", scorers)
    probe.expect_bound("no fault", scorers)
    probe.expect_bound("a label replay", scorers, lambda: replay_labels(session))
    for phase, paused, probed in (("a scorer", scorers[:1], scorers[1:]), ("every other role", others, scorers)):
        probe.expect_bound(f"{phase} is paused", probed, functools.partial(cluster.send_signal, paused, signal.SIGSTOP))
        probe.expect_bound(f"{phase} resumes", probed, functools.partial(cluster.send_signal, paused, signal.SIGCONT))
    probe.expect_bound("every other role is killed", scorers, lambda: cluster.kill(others))
    probe.expect_bound("a scorer is killed too", scorers[1:], lambda: cluster.kill(scorers[:1]))
    restart(session, scorers[:1])
    probe.expect_bound("that scorer has restarted", scorers)
    p99_ms = probe.measure_p99_ms("planted pauses", scorers, lambda: plant_pauses(session, scorers))
    session.expect("a planted fault is not detected", p99_ms > P99_LIMIT_MS, "pauses of every scorer")
    restart(session, others)


def replay_labels(session: Session) -> None:
    """Sends one batch to each scorer again and again, as fast as it is accepted."""
    client = session.client
    labels = [Label(f"replayed-{index}", "customer", client.get_now(), "legit") for index in range(REPLAY_LABEL_COUNT)]
    client.send_labels(("customer", 0), labels)
    body = json.dumps({"source": "customer", "labels": [label.to_json() for label in labels]}).encode()
    deadline = time.monotonic() + PHASE_SECONDS

    def replay(url: str) -> int:
        accepted_count = 0
        while time.monotonic() < deadline:
            reply = client.call("POST", "/v1/labels", body, url)
            session.expect("a replay gets 200 or 503", reply.status in (200, 503), reply)
            accepted_count += len(labels) if reply.status == 200 else 0
        return accepted_count

    with ThreadPoolExecutor(len(client.urls)) as pool:
        session.report.log(f"{sum(pool.map(replay, client.urls))} replayed labels were accepted")


def plant_pauses(session: Session, scorers: list[Node]) -> None:
    for _ in range(PHASE_SECONDS // 2):
        time.sleep(1)
        session.cluster.send_signal(scorers, signal.SIGSTOP)
        time.sleep(4 * P99_LIMIT_MS / 1000)
        session.cluster.send_signal(scorers, signal.SIGCONT)


def fail_over_joiners(session: Session, generator: random.Random) -> None:
    cluster = session.cluster
    joiners = generator.sample(cluster.select("joiner"), 3)
    for node, number in zip(joiners, (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL), strict=True):
        expect_failover(session, node, number, wait_for_flush, JOINER_FAILOVER_SECONDS)
    cluster.send_signal(joiners, signal.SIGSTOP)
    threading.Timer(JOINER_FAILOVER_SECONDS + 1, cluster.send_signal, (joiners, signal.SIGCONT)).start()
    seconds = measure_seconds(session, wait_for_flush)
    session.expect("a planted fault is not detected", seconds > JOINER_FAILOVER_SECONDS, "a pause of every joiner")


def fail_over_trainers(session: Session, _: random.Random) -> None:
    for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
        expect_failover(session, find_trainer(session), number, wait_for_new_model, TRAINER_FAILOVER_SECONDS)


def expect_failover(
    session: Session, node: Node, number: signal.Signals, wait: Callable[[Session], object], limit_seconds: int
) -> None:
    cluster = session.cluster
    wait_until_replicated(session)
    cluster.send_signal([node], number)
    seconds = measure_seconds(session, wait)
    message = f"{wait.__name__} took {seconds:.1f} s after {number.name} of {node.id}; the limit is {limit_seconds} s"
    session.report.log(message)
    session.expect("failover time", seconds <= limit_seconds, message)
    cluster.kill([node])
    restart(session, [node])


def measure_seconds(session: Session, wait: Callable[[Session], object]) -> float:
    start = time.monotonic()
    wait(session)
    return time.monotonic() - start


@functools.cache
def _get_sender() -> tuple[Transport, ThreadPoolExecutor]:
    """Keeps the probe process's connections open between phases."""
    return Transport(), ThreadPoolExecutor(PROBE_THREAD_COUNT)


def _send_probes(urls: list[str], clock: Clock) -> list[Sample]:
    transport, pool = _get_sender()

    def send(url: str, due: float) -> Sample:
        payment = Payment(f"probe-{due}", clock.get_earliest(due), "hot", {"amount": due % 100})
        start = time.monotonic()
        reply = transport.call(url, "POST", "/v1/score", payment.to_json(), timeout=3)
        return Sample(due, ScoreCall.parse(url, start, time.monotonic(), payment, reply))

    first_due, futures = time.monotonic(), []
    for index in range(PROBE_RATE * PHASE_SECONDS):
        due = first_due + index / PROBE_RATE
        time.sleep(max(0, due - time.monotonic()))
        futures.append(pool.submit(send, urls[index % len(urls)], due))
    return [future.result() for future in futures]
