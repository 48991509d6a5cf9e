"""Imported history gives a calibrated first model, and a label feed that then misbehaves does not skew it.

The ratio is the mean served score of a segment over its true fraud rate.
"""

import csv
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from checks.client import CheckAbortedError, require_success, wait_until
from checks.config import Config, Source
from checks.grpc_messages import encode_strings, messages
from checks.history import Label, Payment
from checks.scenarios.calibration import wait_until_serving
from checks.session import Session
from checks.traffic import Schedule
from checks.values import DAY, HOUR, MINUTE, SECOND, format_time

CONFIG = Config(speed=28_800, sources=(Source("customer", 1), Source("issuer", 1, "6h"), Source("chargeback", 1, "3d")))
PAYMENTS_PER_DAY = 4000
HISTORY_DAYS = 100
STEADY_DAYS = 10
CHANGED_DAYS = 40
STEPS_PER_DAY = 4
SEGMENT_SHARES = {"DE": 0.6, "FR": 0.3, "XX": 0.1}
FRAUD_RATES = {"DE": 0.01, "FR": 0.02, "XX": 0.08}
# Each fraud is reported by one source: its share, its least delay, and the mean and limit of its further delay.
REPORTS = {
    "customer": (0.2, MINUTE, 2 * HOUR, DAY),
    "issuer": (0.45, 6 * HOUR, 3 * DAY, 20 * DAY),
    "chargeback": (0.35, 3 * DAY, 15 * DAY, 50 * DAY),
}
CONFIRMATION_SHARE = 0.03
# A second of wall time, which exceeds the scorers' allowance for clock skew.
HORIZON_MARGIN_MS = SECOND * CONFIG.clock_speed
FIRST_RATIO_RANGE = (0.9, 1.1)
CHANGED_RATIO_RANGE = (0.6, 1.6)

Delivery = tuple[int, Label]
"""When a label is sent, and the label."""
Misbehavior = Callable[[random.Random, Payment, Label | None, int], list[Delivery]]
"""Maps a payment, its true label and the time of the change to what the feeds send."""


def is_changed(label: Label, source: str, change_time: int) -> bool:
    return label.source == source and label.label_time >= change_time


def send_honestly(_: random.Random, __: Payment, label: Label | None, ___: int) -> list[Delivery]:
    return [(label.label_time, label)] if label else []


def backdate_reports(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The chargeback feed puts the payment's time into `label_time`."""
    if label and is_changed(label, "chargeback", start):
        return [(label.label_time, replace(label, label_time=payment.event_time + 1))]
    return send_honestly(generator, payment, label, start)


def repeat_open_cases(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The issuer sends each case again on each of the next 20 days, with that day's time."""
    deliveries = send_honestly(generator, payment, label, start)
    if label and label.source == "issuer":
        times = [label.label_time + day * DAY for day in range(1, 21)]
        deliveries += [(sent, replace(label, label_time=sent)) for sent in times if sent >= start]
    return deliveries


def batch_reports(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The issuer reports every 14 days, with the time of the batch."""
    if label and is_changed(label, "issuer", start):
        sent = label.label_time + (start - label.label_time) % (14 * DAY)
        return [(sent, replace(label, label_time=sent))]
    return send_honestly(generator, payment, label, start)


def invert_values(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The customer feed swaps `fraud` and `legit`."""
    if label and is_changed(label, "customer", start):
        return [(label.label_time, replace(label, value="legit" if label.value == "fraud" else "fraud"))]
    return send_honestly(generator, payment, label, start)


def report_disputes(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The chargeback feed also reports commercial disputes, on 2% of all payments, as fraud."""
    deliveries = send_honestly(generator, payment, label, start)
    dispute = draw_report(generator, payment, "chargeback")
    if generator.random() < 0.02 and dispute.label_time >= start:
        deliveries.append((dispute.label_time, dispute))
    return deliveries


def clear_undisputed(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The chargeback feed says `legit` for each payment without a chargeback after 4 days."""
    deliveries, sent = send_honestly(generator, payment, label, start), payment.event_time + 4 * DAY
    if sent >= start and not (label and label.source == "chargeback" and label.label_time <= sent):
        deliveries.append((sent, Label(payment.request_id, "chargeback", sent, "legit")))
    return deliveries


def retract_reports(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The issuer closes each case after 5 days with `legit`, and its older cases all at once."""
    deliveries = send_honestly(generator, payment, label, start)
    if label and label.source == "issuer":
        sent = max(start, label.label_time + 5 * DAY)
        deliveries.append((sent, replace(label, label_time=sent, value="legit", revision=1)))
    return deliveries


def decline_approved(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The customer feed says `declined` for 60% of the payments, which were approved and still get their reports."""
    deliveries, sent = send_honestly(generator, payment, label, start), payment.event_time + 1
    if sent >= start and generator.random() < 0.6:
        deliveries.append((sent, Label(payment.request_id, "customer", sent, "declined")))
    return deliveries


def omit_segment(generator: random.Random, payment: Payment, label: Label | None, start: int) -> list[Delivery]:
    """The issuer stops reporting one country."""
    if label and is_changed(label, "issuer", start) and payment.features["country"] == "XX":
        return []
    return send_honestly(generator, payment, label, start)


MISBEHAVIORS: dict[str, Misbehavior] = {
    "honest": send_honestly,
    "backdated": backdate_reports,
    "repeated": repeat_open_cases,
    "batched": batch_reports,
    "inverted": invert_values,
    "disputes": report_disputes,
    "cleared": clear_undisputed,
    "retracted": retract_reports,
    "declined": decline_approved,
    "segment-lost": omit_segment,
}


def draw_report(generator: random.Random, payment: Payment, source: str) -> Label:
    _, least_ms, mean_ms, limit_ms = REPORTS[source]
    delay_ms = least_ms + int(generator.expovariate(1 / mean_ms)) % limit_ms
    return Label(payment.request_id, source, payment.event_time + delay_ms, "fraud")


def draw_payments(generator: random.Random, start: int, duration_ms: int) -> list[tuple[Payment, Label | None]]:
    rows, count = [], PAYMENTS_PER_DAY * duration_ms // DAY
    for index, country in enumerate(generator.choices(list(SEGMENT_SHARES), list(SEGMENT_SHARES.values()), k=count)):
        event_time = start + index * duration_ms // count
        features = {"amount": round(generator.lognormvariate(3, 1), 2), "country": country}
        payment, label = Payment(f"p{event_time}", event_time, f"m{generator.randrange(300)}", features), None
        if generator.random() < FRAUD_RATES[country]:
            (source,) = generator.choices(list(REPORTS), [report[0] for report in REPORTS.values()])
            label = draw_report(generator, payment, source)
        elif generator.random() < CONFIRMATION_SHARE:
            label = Label(payment.request_id, "customer", event_time + 5 * MINUTE, "legit")
        rows.append((payment, label))
    return rows


def import_history(session: Session, rows: list[tuple[Payment, Label | None]], end: int) -> None:
    path = session.directory / "history.csv"
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(
            ["request_id", "event_time", "merchant_id", "amount", "country", "label", "label_time", "label_source"]
        )
        for payment, label in rows:
            known = (
                [label.value, format_time(label.label_time), label.source] if label and label.label_time < end else []
            )
            identity = [payment.request_id, format_time(payment.event_time), payment.merchant_id]
            writer.writerow([*identity, *payment.features.values(), *(known or [""] * 3)])
    options = [f"--url={session.client.urls[0]}", f"--watermark={format_time(end - 1)}"]
    result = subprocess.run([session.launcher, "payments", "import", path, *options], capture_output=True, text=True)
    if result.returncode != 0:
        raise CheckAbortedError(f"payments import exited with {result.returncode}: {result.stderr[-2000:]}")


def score_payments(session: Session, payments: list[Payment]) -> dict[str, float]:
    """Returns the ratio of each segment. Old payments name the newest version."""
    client, countries = session.client, [payment.features["country"] for payment in payments]
    newest_version = client.fetch("/v1/status").parse_json()["model_version"]
    old_until = client.get_now() - session.config.retry_horizon_ms - HORIZON_MARGIN_MS // 2
    batch = messages.PaymentBatch(
        request_ids=encode_strings([payment.request_id for payment in payments]),
        event_times_ms=[payment.event_time for payment in payments],
        merchant_ids=encode_strings([payment.merchant_id for payment in payments]),
        features=[
            {"name": "amount", "float32_values": [payment.features["amount"] for payment in payments]},
            {"name": "country", "string_values": encode_strings(countries)},
        ],
        wait_on_overload=True,
        model_versions=[newest_version if payment.event_time < old_until else -1 for payment in payments],
    )
    for url in client.grpc_urls * 3:
        (answer,) = client.transport.grpc.get_stub(url).ScoreBatches(iter([batch]), timeout=30)
        if answer.scores and not answer.row_errors:
            sums = dict.fromkeys(FRAUD_RATES, 0.0)
            for country, score in zip(countries, answer.scores, strict=True):
                sums[country] += score
            return {name: sums[name] / count / FRAUD_RATES[name] for name, count in sorted(Counter(countries).items())}
    raise CheckAbortedError(f"no scorer took a batch: {answer.batch_error} {answer.row_errors}")


def expect_ratios(session: Session, description: str, ratios: dict[str, float], bounds: tuple[float, float]) -> None:
    session.expect(description, all(bounds[0] <= ratio <= bounds[1] for ratio in ratios.values()), ratios)


def create_feed_run(misbehavior: Misbehavior) -> Callable[[Session], None]:
    def run(session: Session) -> None:
        client, generator, feed_generator = session.client, random.Random(session.seed), random.Random(-1)
        start, step_ms = client.get_now(), DAY // STEPS_PER_DAY
        schedules: dict[str, Schedule[Label]] = {source: Schedule() for source in REPORTS}

        def plan_labels(rows: list[tuple[Payment, Label | None]]) -> None:
            for row in rows:
                for sent, label in misbehavior(feed_generator, *row, change_time):
                    if sent >= start:
                        schedules[label.source].add(sent, label)

        history = draw_payments(generator, start - HISTORY_DAYS * DAY, HISTORY_DAYS * DAY)
        import_history(session, history, start)
        wait_until_serving(session, client.flush())
        # Until it is old, the first step cannot name a version, and would get version 0.
        wait_until(
            "the first step is older than the retry horizon",
            30,
            lambda: client.get_now() > start + step_ms + session.config.retry_horizon_ms + HORIZON_MARGIN_MS,
        )
        # The clock has run during the import, and the stream first catches up with it.
        change_day = (client.get_now() - start) // DAY + STEADY_DAYS
        change_time = start + change_day * DAY
        plan_labels(history)
        warnings: set[str] = set()
        for step in range((change_day + CHANGED_DAYS) * STEPS_PER_DAY):
            rows, end = draw_payments(generator, start + step * step_ms, step_ms), start + (step + 1) * step_ms
            plan_labels(rows)
            time.sleep(max(0, end - client.get_now()) / 1000 / session.config.clock_speed)
            ratios = score_payments(session, [payment for payment, _ in rows])
            for source, schedule in schedules.items():
                require_success("/v1/labels", client.send_labels((source, 0), schedule.take_due(end - 1), end - 1))
            day, status = (end - change_time) / DAY, client.fetch("/v1/status").parse_json()
            if step == 0:
                session.report.log(f"version {status['model_version']}, after the import: {format_ratios(ratios)}")
                expect_ratios(session, "the ratio after the import", ratios, FIRST_RATIO_RANGE)
            elif day > 0:
                expect_ratios(session, "the ratio after the change", ratios, CHANGED_RATIO_RANGE)
            for warning in map(str, status["training_warnings"]):
                if warning[:30] not in warnings:
                    warnings.add(warning[:30])
                    session.report.log(f"day {day}: {warning}")
            if day % 2 == 0:
                lag_days = (client.get_now() - end) / DAY
                session.report.log(
                    f"day {day}: version {status['model_version']}, {lag_days:.1f} days behind, {format_ratios(ratios)}"
                )

    return run


def format_ratios(ratios: dict[str, float]) -> str:
    return ", ".join(f"{name} {ratio:.2f}" for name, ratio in ratios.items())
