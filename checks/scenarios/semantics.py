"""Rules 3 to 8 on a few payments in the past, whose windows the scenario closes with watermarks."""

import itertools
import random
from collections import Counter
from dataclasses import replace
from urllib.parse import urlencode

from checks.client import wait_until
from checks.history import Example, Label, Payment
from checks.session import Session
from checks.values import DAY, HOUR, MINUTE, Json, format_time, parse_duration
from checks.verify.evidence import Evidence

# Events of one payment as (source, delay, value, revision), and the expected labels from 1h to 60d.
# A letter is the initial of the label's source: upper case for fraud, "-" for none, "x" for declined.
LABEL_CASES: dict[str, tuple[list[tuple[str, int, str, int]], str]] = {
    "none": ([], "-----"),
    "before-end": ([("customer", HOUR - 1, "fraud", 0)], "UUUUU"),
    "at-end": ([("customer", HOUR, "fraud", 0)], "UUUUU"),
    "after-end": ([("customer", HOUR + 1, "fraud", 0)], "-UUUU"),
    "before-payment": ([("customer", -DAY, "fraud", 0)], "UUUUU"),
    "max-lead": ([("customer", -2 * DAY, "fraud", 0)], "UUUUU"),
    "beyond-max-lead": ([("customer", -2 * DAY - 1, "fraud", 0)], "-----"),
    "day-59": ([("chargeback", 59 * DAY, "fraud", 0)], "----B"),
    "day-61": ([("chargeback", 61 * DAY, "fraud", 0)], "-----"),
    "below-min-delay": ([("chargeback", MINUTE, "fraud", 0)], "BBBBB"),
    "precedence": ([("customer", 1, "fraud", 0), ("issuer", 2 * DAY, "legit", 0)], "UUiii"),
    "reversal": ([("chargeback", 5 * DAY, "fraud", 0), ("chargeback", 65 * DAY, "legit", 1)], "--bbb"),
    "no-back-dating": ([("issuer", DAY, "legit", 0), ("issuer", 9 * DAY, "fraud", 1)], "---II"),
    "revision-first": ([("issuer", DAY, "fraud", 1), ("issuer", 9 * DAY, "legit", 0)], "-IIII"),
    "tie-fraud": ([("customer", 1, "legit", 0), ("customer", 1, "fraud", 0)], "UUUUU"),
    "tie-legit": ([("customer", 1, "legit", 0), ("customer", 1, "declined", 0)], "uuuuu"),
    "declined": ([("customer", 0, "declined", 0), ("issuer", 8 * DAY, "fraud", 0)], "xxxII"),
}
SOURCE_LETTERS = {None: "-", "customer": "u", "issuer": "i", "chargeback": "b"}
DISPUTE = [(5 * DAY, "fraud", 0), (20 * DAY, "legit", 1), (20 * DAY + 1, "fraud", 2)]


def run_semantics(session: Session) -> None:
    client = session.client
    start = client.get_now() - 160 * DAY
    send_label_cases(session, start)
    check_silent_source(session, start)
    send_disputes(session, start)
    send_attempts(session, start)
    send_random_steps(session, start)
    client.send_heartbeats(client.get_now())
    final_cut = client.flush().number
    check_label_cases(session)
    check_export_filters(session, final_cut)
    check_model_is_published(session, final_cut)
    evidence = session.verify_history()
    check_change_ranges(session, evidence)


def send_label_cases(session: Session, start: int) -> None:
    for request_id, (events, _) in LABEL_CASES.items():
        session.client.score(Payment(request_id, start, features={"amount": 1.5}))
        for source, delay, value, revision in events:
            session.client.send_label(Label(request_id, source, start + delay, value, revision))


def check_silent_source(session: Session, start: int) -> None:
    client, config = session.client, session.config
    client.send_heartbeats(start + HOUR - 1, config.list_feeds("1h"))
    session.expect_equal("a window closes early", client.read_examples("1h", client.flush().number), [])
    client.send_heartbeats(start + 8 * DAY, config.list_feeds("1d"))
    frontiers = client.flush().frontiers
    open_windows = [window for window, frontier in frontiers.items() if frontier is None]
    session.expect_equal("a silent source holds the windows that it counts for", open_windows, ["7d", "30d", "60d"])


def send_disputes(session: Session, start: int) -> None:
    """Sends a payment and a dispute's events in every order, each twice, with a flush after each step."""
    client = session.client
    client.send_heartbeats(start + 31 * DAY)
    orders = list(itertools.permutations([None, *DISPUTE]))
    for step in [0, 1, 2, 3, 3, 2, 1, 0]:
        for index, order in enumerate(orders):
            if (event := order[step]) is None:
                client.score(Payment(f"dispute-{index}", start))
            else:
                client.send_label(Label(f"dispute-{index}", "chargeback", start + event[0], event[1], event[2]))
        client.flush()
    for index in range(len(orders)):
        session.expect_equal("a dispute's labels", summarize_labels(session, f"dispute-{index}"), "--BB")


def send_attempts(session: Session, start: int) -> None:
    client, dedupe = session.client, parse_duration(session.config.dedupe_window)
    # Records as (offset from start, attempt), and the expected predictions as offset to index of the carried record.
    cases: dict[str, tuple[list[tuple[int, int]], dict[int, int]]] = {
        "tie": ([(0, 0), (0, 0)], {0: 0}),
        "higher": ([(0, 0), (5, 2), (9, 1)], {0: 1}),
        "inclusive": ([(0, 0), (dedupe, 1), (-dedupe, 2)], {0: 2}),
        "reused": ([(0, 0), (dedupe + 1, 0), (-dedupe - 1, 0)], {0: 0, dedupe + 1: 1, -dedupe - 1: 2}),
        "two-fit": ([(dedupe, 0), (-dedupe, 0), (0, 1)], {dedupe: 0, -dedupe: 2}),
        "no-chain": ([(0, 0), (dedupe, 1), (2 * dedupe, 0)], {0: 1, 2 * dedupe: 2}),
    }
    for step in range(3):
        for request_id, (records, _) in cases.items():
            for offset, attempt in records[step : step + 1]:
                client.score(Payment(request_id, start + offset, features={"count": step}, attempt=attempt))
            client.send_label(Label(request_id, "customer", start + (1 - step) * (dedupe + 1), "fraud", step))
        client.flush()
    for request_id, (records, expected) in cases.items():
        lookup = client.look_up(request_id)
        actual = {
            example.record.event_time - start: int(dict(example.record.features)["count"])
            for example in lookup.examples
            if example.window == "1h"
        }
        session.expect_equal(f"attempts: {request_id}", (actual, len(lookup.records)), (expected, len(records)))


def send_random_steps(session: Session, start: int) -> None:
    """Sends records and labels of a few ids at times on the rules' boundaries, while the frontiers pass them."""
    client, config, generator = session.client, session.config, random.Random(session.seed)
    delays = [0, -1, *(parse_duration(window) + offset for window in config.windows for offset in (-1, 0, 1))]
    for step in range(16):
        for index in range(40):
            request_id = f"random-{index}"
            event_time = start + 30 * DAY + generator.choice([0, 0, 1, DAY, DAY + 1, 2 * DAY + 1, 9 * DAY])
            if generator.random() < 0.25:
                features = {"amount": generator.random(), "country": generator.choice(["DE", None])}
                client.score(Payment(request_id, event_time, f"merchant-{step}", features, generator.randrange(3)))
            if generator.random() < 0.5:
                feed = generator.choice(config.list_feeds())
                value = generator.choice(["fraud", "legit", "declined", "withdrawn"])
                label = Label(request_id, feed[0], event_time + generator.choice(delays), value, generator.randrange(3))
                label = replace(
                    label,
                    label_id=generator.choice([None, "dispute-1", "dispute-2"]),
                    event_time=generator.choice([None, None, event_time]),
                    date_only=generator.random() < 0.1,
                )
                client.send_labels(feed, [label, label, replace(label, request_id=f"held-{index % 3}")])
        client.send_heartbeats(start + (25 + 6 * step) * DAY)
        client.read_examples(generator.choice(config.windows), client.flush().number)


def check_label_cases(session: Session) -> None:
    for request_id, (_, expected) in LABEL_CASES.items():
        session.expect_equal(f"labels: {request_id}", summarize_labels(session, request_id), expected)


def summarize_labels(session: Session, request_id: str) -> str:
    def get_letter(example: Example) -> str:
        letter = SOURCE_LETTERS[example.outcome.label_source]
        return "x" if example.outcome.weight == 0 else letter.upper() if example.outcome.label else letter

    examples = session.client.look_up(request_id).examples
    return "".join(map(get_letter, sorted(examples, key=lambda example: parse_duration(example.window))))


def check_export_filters(session: Session, cut: int) -> None:
    def export(**query: object) -> Counter[Example]:
        path = f"/v1/examples?{urlencode({'window': '1d', 'cut': cut} | query)}"
        return Counter(map(Example.parse, session.client.fetch(path).parse_lines()))

    everything = export()
    for shard_count in (1, 2, 7, 100):
        shards = sum((export(shard=shard, shard_count=shard_count) for shard in range(shard_count)), Counter[Example]())
        session.expect(f"{shard_count} shards hold each example once", shards == everything)
    for boundary in {example.record.event_time for example in everything}:
        before = Counter(example for example in everything if example.record.event_time < boundary)
        session.expect("to_time is exclusive", export(to_time=format_time(boundary)) == before, boundary)
        session.expect("from_time is inclusive", export(from_time=format_time(boundary)) == everything - before)


def check_model_is_published(session: Session, cut: int) -> None:
    """The examples are trained on within one training interval, however few they are."""

    def find_model() -> list[Json]:
        return [entry for entry in session.client.list_manifests() if entry["windows"]["60d"]["example_count"]]

    timeout = parse_duration(session.config.interval) / 1000 / session.config.clock_speed + 30
    wait_until(f"a model has the examples of cut {cut}", timeout, find_model)


def check_change_ranges(session: Session, evidence: Evidence) -> None:
    final_cut = evidence.snapshot.final_cut
    for after_cut, cut in itertools.pairwise([0, *range(0, final_cut, max(1, final_cut // 15)), final_cut, final_cut]):
        rows = session.client.fetch(f"/v1/example-changes?after_cut={after_cut}&cut={cut}").parse_lines()
        expected = Counter(example for example in evidence.snapshot.changes if after_cut < example.cut <= cut)
        session.expect(f"the changes after cut {after_cut} up to {cut}", Counter(map(Example.parse, rows)) == expected)
