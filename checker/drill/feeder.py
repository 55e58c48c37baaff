"""The clients of one topic: a producer with seeded, uneven payments, and a sender over HTTP."""

import json
import random
import threading
from contextlib import contextmanager
from itertools import count
from typing import Iterator

from outside.cluster import Answer
from outside.producer import Producer
from outside.record import now_ms

from .findings import PATIENCE_S, arrange, until
from .site import Site
from .story import Pay, Sent

RATE = 150
ACCOUNTS = 300
NOTHING_STORED = (307, 400, 409, 413, 415, 422, 429)


class Feeder:
    def __init__(self, site: Site, topic: str, partitions: int, sent: list[Sent]) -> None:
        self.site, self.topic, self.partitions, self.sent = site, topic, partitions, sent
        self.random, self.ids, self.last_id = random.Random(f"{site.setup.seed}/{topic}"), count(1), 0
        self.waiting: dict[int, tuple[Pay, str]] = {}
        self.settings = {"allow.auto.create.topics": "false"}
        self.further_fields: dict[str, int] = {}
        self.pause_s = 0.25
        self.producer: Producer | None = None
        self.thread: threading.Thread | None = None
        self.enough = threading.Event()

    def pay(self) -> Pay:
        draw = self.random.random
        self.last_id = next(self.ids)
        return Pay(self.last_id, now_ms() - (int(15_000 * draw()) if draw() < 0.05 else 0), int(ACCOUNTS * draw() ** 3),
                   -1 if draw() < 0.01 else 1 + int(50_000 * draw() ** 4))

    def burst(self, records: int) -> None:
        """Returns once each has its answer."""
        self.produce([self.pay() for _ in range(records)])
        self.flush()

    def produce(self, pays: list[Pay]) -> None:
        if not self.producer or self.producer.has_given_up():
            self.flush()
            self.producer = Producer(self.site.cluster.kafka_settings() | self.settings, self.topic, 1, self._answered,
                                     lambda: None)
        for pay in pays:
            value = json.dumps({name: each for name, each in pay._asdict().items() if name not in ("fee", "ref")}
                               | self.further_fields)
            self.waiting[pay.id] = (pay, value)
            if not self.producer.send(pay.id, int(self.partitions * self.random.random() ** 1.5), value.encode()):
                self._answered(pay.id, -1, -1, -1)
        self.producer.poll(0)

    def flush(self) -> None:
        if self.producer:
            self.producer.flush(PATIENCE_S * 1000)
        for ticket in list(self.waiting):
            self._answered(ticket, -1, -1, -1)

    def reconnect(self) -> None:
        self.flush()
        self.producer = None

    @contextmanager
    def feeding(self) -> Iterator[None]:
        """Sends until the block ends, or until `stop`."""
        self.enough.clear()
        self.thread = threading.Thread(target=self._feed, daemon=True)
        self.thread.start()
        try:
            yield
        finally:
            self.stop()

    def stop(self) -> None:
        self.enough.set()
        if self.thread:
            self.thread.join()

    def post(self, job: str, pays: list[Pay], body: str, key: str) -> Answer:
        """Sends CSV with a key until the answer is final. Nothing else may write to the topic meanwhile."""
        def final() -> Answer | None:
            answer = self.site.ask_leader("POST", f"/v1/ingest/{job}", body.encode(),
                                          {"Content-Type": "text/csv", "Idempotency-Key": key})
            return answer if answer.status in (200, 400, 409, 413, 415, 422) else None

        answer = until(final)
        arrange(answer, f"an answer to the request {key}")
        assert answer
        self.note(pays, answer)
        return answer

    def note(self, pays: list[Pay], answer: Answer) -> None:
        receipt = json.loads(answer.body) if answer.status == 200 else None
        self.sent += [Sent(pay, None, (receipt["partition"], receipt["first_offset"] + index) if receipt else None,
                           answer.status in NOTHING_STORED) for index, pay in enumerate(pays)]

    def _feed(self) -> None:
        while not self.enough.wait(self.pause_s):
            self.produce([self.pay() for _ in range(self.random.randrange(int(2 * RATE * self.pause_s)))])
        self.flush()

    def _answered(self, ticket: int, error: int, partition: int, offset: int) -> None:
        if ticket in self.waiting:
            self.sent.append(Sent(*self.waiting.pop(ticket), None if error or offset < 0 else (partition, offset)))


def as_csv(pays: list[Pay], columns: tuple[str, ...] = Pay._fields[:4]) -> str:
    return "".join(",".join(map(str, cells)) + "\n"
                   for cells in [columns, *([getattr(pay, column) for column in columns] for pay in pays)])
