"""Faults of nodes and of the bucket, while late labels and look-ups reach predictions that only the bucket holds."""

import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.bucket import NAME, Bucket
from checks.client import get_lookup_path, require_success, wait_until
from checks.config import Config, Source
from checks.history import Label, Payment, ScoreCall
from checks.scenarios import bulk, faults
from checks.session import Session
from checks.values import DAY, HOUR

# A day lasts a second. A block is sealed after 1/48 of `retention`, and so is cold after about 30 s.
CONFIG = Config(
    speed=86_400,
    sources=(Source("customer", 2), Source("issuer", 2, "1h"), Source("chargeback", 1, "6h")),
    windows=("1h", "6h", "1d"),
    retention="900d",
)
BUCKET_PORT_OFFSET = 200
COLD_AGE_MS = 40 * DAY
LATE_LABEL_PERIOD_SECONDS = 0.2
# Longer than a call to the bucket with all its attempts.
OUTAGE_SECONDS = 25
PATH = "/v1/admin/cold-storage"


class ColdFaults:
    def __init__(self, session: Session, bucket: Bucket) -> None:
        self._bucket = bucket
        self._client = session.client
        self._random = random.Random(session.seed)
        self.stopped = threading.Event()

    def list_old_payments(self) -> list[Payment]:
        end_time = self._client.get_now() - COLD_AGE_MS
        calls = list(self._client.history.scores)
        payments = [call.payment for call in calls if call.status == 200 and call.payment.event_time < end_time]
        return [payment for payment in payments if payment.request_id.startswith("payment-")]

    def send_late_labels(self) -> None:
        while not self.stopped.wait(LATE_LABEL_PERIOD_SECONDS):
            if payments := self.list_old_payments():
                payment, value = self._random.choice(payments), self._random.choice(["fraud", "legit", "withdrawn"])
                label_time = payment.event_time + self._random.randrange(1, 24) * HOUR
                self._client.send_label(Label(payment.request_id, "customer", label_time, value, 2))

    def enable_cold_storage(self, session: Session, _: random.Random) -> None:
        settings = {"url": f"s3://{NAME}/cluster", "endpoint": self._bucket.endpoint, "hot_period": "2d"}
        require_success(PATH, self._client.call("POST", f"{PATH}/enable", settings))
        wait_until("the bucket holds data", 120, lambda: self._client.fetch(PATH).parse_json()["cold_bytes"])
        wait_until("late labels are sent", 120, self.list_old_payments)

    def pause_bucket(self, session: Session, generator: random.Random) -> None:
        """Kills a node during the pause, so that its uploads arrive after its successor's have begun."""
        node = generator.choice(session.cluster.select("joiner"))
        self._bucket.send_signal(signal.SIGSTOP)
        try:
            time.sleep(OUTAGE_SECONDS / 2)
            session.cluster.kill([node])
            faults.expect_scoring(session, [node])
            faults.restart(session, [node])
            time.sleep(OUTAGE_SECONDS / 2)
            faults.expect_scoring(session, [])
            self._check_old_payments(session, generator)
        finally:
            self._bucket.send_signal(signal.SIGCONT)
        faults.expect_progress(session, [])

    def remove_objects(self, session: Session, generator: random.Random) -> None:
        """The bucket loses every object, and gets it back. The crash empties the joiners' caches."""
        paths = [path for path in self._bucket.list_objects() if "/blocks/" in path]
        contents = {path: content for path in paths if (content := self._bucket.remove_object(path)) is not None}
        session.report.log(f"removed {len(contents)} objects")
        bulk.crash_every_node(session, generator)

        def is_reported() -> bool:
            reasons = str(self._client.fetch("/v1/status").parse_json()["wait_reasons"])
            return any(path[path.index("blocks/") : path.rindex("/")] in reasons for path in contents)

        wait_until("the status names the prefix of a lost object", 90, is_reported)
        faults.expect_scoring(session, [])
        self._check_old_payments(session, generator)
        for path, content in contents.items():
            session.expect("the object is put back", self._bucket.put_object(path, content), path)
        faults.expect_progress(session, [])

    def _check_old_payments(self, session: Session, generator: random.Random) -> None:
        """A retry gets its first answer, and a look-up fails or finds the payment."""
        client = self._client
        payments = generator.sample(self.list_old_payments(), 12)

        def check_payment(payment: Payment) -> int:
            calls = list(client.history.scores)
            first = next(call for call in calls if call.status == 200 and call.payment == payment)
            start = time.monotonic()
            reply = client.score(payment, client.choose_url())
            seconds = time.monotonic() - start
            is_prompt = reply.status == 200 and seconds < faults.PROBE_LIMIT_SECONDS
            session.expect("a cold payment's retry is scored", is_prompt, f"took {seconds:.2f} s for {reply}")
            if reply.status == 200:
                retry = ScoreCall.parse("", start, start, payment, reply)
                answers = [(call.model_version, call.score) for call in (retry, first)]
                session.expect_equal("a cold payment's retry keeps its answer", *answers)
            reply = client.call("GET", get_lookup_path(payment.request_id), url=client.choose_url())
            is_found = reply.status == 200 and reply.parse_json()["records"]
            session.expect("a cold payment is never absent", is_found or reply.status == 503, reply)
            return reply.status

        with ThreadPoolExecutor(len(payments)) as pool:
            session.report.log(f"look-ups of cold payments got {dict(Counter(pool.map(check_payment, payments)))}")


def run_cold_storage(session: Session) -> None:
    client = session.client
    with Bucket(session.directory / "bucket", session.cluster.base_port + BUCKET_PORT_OFFSET) as bucket:
        cold = ColdFaults(session, bucket)
        steps: list[faults.Step] = [cold.enable_cold_storage, faults.kill_nodes, cold.pause_bucket, bulk.wipe_zone]
        with ThreadPoolExecutor(1) as pool:
            sender = pool.submit(cold.send_late_labels)
            try:
                faults.run_steps(session, [*steps, cold.remove_objects])
            finally:
                cold.stopped.set()
        sender.result()
        # After a crash, every cold row of the final check comes from the bucket.
        bulk.crash_every_node(session, random.Random(session.seed))
        session.verify_history()
        read_count = sum(
            float(line.split()[-1])
            for url in client.urls
            for line in client.call("GET", "/metrics", url=url).body.decode().splitlines()
            if line.startswith('labeljoin_bucket_requests_total{operation="read"}')
        )
        session.report.log(f"{read_count:.0f} reads of the bucket since the crash; {client.fetch(PATH).parse_json()}")
        session.expect("the check read the bucket", read_count)
