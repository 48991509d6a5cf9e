"""Served scores stay right through a cold start, slow reversals and an attack that the caller declines."""

import random
import statistics
from collections import defaultdict

from checks.config import Source
from checks.history import Payment
from checks.session import Session
from checks.stream import PlannedLabel, SteppedStream
from checks.values import DAY, HOUR, MINUTE, Json

SOURCES = (Source("decision", 1), Source("reports", 1))
FRAUD_RATE = 0.03
SEGMENT_SHARE = 0.1
ATTACK_FRAUD_RATE = 0.4
DECLINE_THRESHOLD = 0.15
# The default `training.delay_prior` up to the longest window: each range of delays, and its share.
DELAY_SHARES = {
    (MINUTE, HOUR): 0.1,
    (HOUR, DAY): 0.15,
    (DAY, 7 * DAY): 0.25,
    (7 * DAY, 30 * DAY): 0.3,
    (30 * DAY, 60 * DAY): 0.15,
}


class Traffic:
    """Payments with a small segment that can be attacked, or have reports that are reversed."""

    def __init__(self, session: Session, payments_per_day: int) -> None:
        self.is_attacked = False
        self.has_reversals = False
        self.segment_share = SEGMENT_SHARE
        self.scores: defaultdict[tuple[int, str], list[float]] = defaultdict(list)
        self._origin = session.client.get_now()
        self.stream = SteppedStream(
            session.client, self._draw_payment, self._origin, payments_per_day // 2, session.seed, self._handle_score
        )

    def list_scores(self, first_day: int, day_count: int, country: str) -> list[float]:
        return [score for day in range(first_day, first_day + day_count) for score in self.scores[day, country]]

    def _draw_payment(self, generator: random.Random) -> tuple[Json, list[PlannedLabel]]:
        is_in_segment = generator.random() < self.segment_share
        features = {"amount": generator.lognormvariate(3, 1), "country": "XX" if is_in_segment else "DE"}
        rate = ATTACK_FRAUD_RATE if is_in_segment and self.is_attacked else FRAUD_RATE
        lowest, highest = generator.choices(list(DELAY_SHARES), list(DELAY_SHARES.values()))[0]
        report = PlannedLabel(("reports", 0), int(lowest * (highest / lowest) ** generator.random()), "fraud")
        draw = generator.random()
        if draw < rate:
            return features, [report]
        if is_in_segment and self.has_reversals and draw < 2 * rate:
            delay_ms = max(report.delay_ms + 1, generator.randrange(30 * DAY, 75 * DAY))
            return features, [report, PlannedLabel(report.feed, delay_ms, "legit", 1)]
        return features, []

    def _handle_score(self, payment: Payment, reply: Json, labels: list[PlannedLabel]) -> list[PlannedLabel]:
        self.scores[(payment.event_time - self._origin) // DAY, payment.features["country"]].append(reply["score"])
        return [PlannedLabel(("decision", 0), 0, "declined")] if reply.get("decision") == "decline" else labels


def expect_range(session: Session, name: str, values: list[float], lowest: float, highest: float) -> None:
    text = f"{name}: {min(values):.2f} to {max(values):.2f}"
    session.report.log(text)
    session.expect("calibration", lowest <= min(values) and max(values) <= highest, text)


def expect_true_rate(session: Session, traffic: Traffic, first_days: range, country: str) -> None:
    ratios = [statistics.mean(traffic.list_scores(day, first_days.step, country)) / FRAUD_RATE for day in first_days]
    expect_range(session, f"predicted over true fraud rate in {country}", ratios, 0.8, 1.25)


def run_cold_start(session: Session) -> None:
    traffic = Traffic(session, 8000)
    traffic.stream.advance(10 * DAY)
    expect_true_rate(session, traffic, range(2, 10), "DE")


def run_slow_reversals(session: Session) -> None:
    traffic = Traffic(session, 1000)
    traffic.has_reversals = True
    traffic.segment_share = 0.4
    traffic.stream.advance(120 * DAY)
    expect_true_rate(session, traffic, range(90, 120, 5), "XX")


def run_blocked_attack(session: Session) -> None:
    url = session.cluster.nodes[0].http_url
    session.cluster.run_command("policy", "set", "--threshold", str(DECLINE_THRESHOLD), "--url", url)
    traffic = Traffic(session, 1000)
    traffic.stream.advance(65 * DAY)
    traffic.is_attacked = True
    traffic.stream.advance(30 * DAY)
    traffic.is_attacked = False
    traffic.stream.advance(52 * DAY)

    def compute_approved_share(day: int) -> float:
        return statistics.mean(score <= DECLINE_THRESHOLD for score in traffic.list_scores(day, 2, "XX"))

    session.report.log(" ".join(f"{compute_approved_share(day):.2f}" for day in range(65, 146, 2)))
    # The first labels of the attack take some days to arrive.
    expect_range(session, "approved share of the attack", list(map(compute_approved_share, range(70, 94))), 0, 0.25)
    expect_range(session, "approved share 50 days after it", [compute_approved_share(145)], 0.9, 1)
