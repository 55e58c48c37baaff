"""The job's callers, watchers and producers. They write down all that they send and get, and judge nothing."""

import json
import random
import re
import threading
from itertools import count
from pathlib import Path
from typing import Callable, NamedTuple

from ..cluster import Answer, Cluster
from ..producer import GATHERING, Producer
from ..record import Ledger, now_ms
from .plan import JOB, MERCHANTS, PARTITIONS, PAYS, Size

CALLERS = 12
HOT_CARDS, SHOPS = 20, 40
DECIDE = f"/v1/decide/{JOB}?source=pays&wait_ms=1500"
# In each period the producer sends at once what would take it the burst's seconds.
PERIOD_SECONDS, BURST_SECONDS = 90, 30


class Site(NamedTuple):
    """The first cluster has the number 0, and those of the restored jobs follow."""

    number: int
    cluster: Cluster
    send_token: str
    read_token: str


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


class Clients:
    """They turn to any gateway of `sites`, which may be replaced while they run."""

    def __init__(self, site: Site, folder: Path, seed: int, size: Size) -> None:
        self.sites, self.size = [site], size
        self.stopping = threading.Event()
        self._calls, self._looks, self._produced = (Ledger(folder / name) for name in ("calls", "looks", "produced"))
        self._ids = count(1)
        self._begun: list[tuple[str, bytes]] = []
        self._answered: list[str] = []
        self._seeds, self._threads = count(seed * 100), list[threading.Thread]()
        self._start(self._send_pays, self._send_merchants)

    def start_callers(self) -> None:
        """The producers run from the start."""
        self._start(*[self._call_on] * CALLERS, self._watch, self._watch)

    def _start(self, *works: Callable[[random.Random], None]) -> None:
        for work in works:
            self._threads.append(threading.Thread(target=work, args=(random.Random(next(self._seeds)),), daemon=True))
            self._threads[-1].start()

    def finish(self) -> None:
        self.stopping.set()
        for thread in self._threads:
            thread.join()

    def payment(self, draw: random.Random, cards: int = HOT_CARDS) -> tuple[str, bytes]:
        """A new key, and a record that no other has."""
        number = next(self._ids)
        return f"pay-{number}", json.dumps({
            "id": number, "card": draw.randrange(cards) if number % 97 else "unreadable",
            "merchant": draw.randrange(SHOPS), "cents": draw.randrange(1, 10_000)}).encode()

    def call(self, site: Site, url: str, key: str, body: bytes, token: tuple[str, str] | None = None) -> int:
        name, text = token or ("", site.send_token)
        sent_ms = now_ms()
        answer = site.cluster.ask(url, "POST", DECIDE, body, key, bearer(text), 2)
        place = [int(answer.headers.get(f"takt-{part}", -1)) for part in ("batch", "partition", "offset")]
        self._calls.add(site=site.number, url=url, key=key, body=body.decode(), token=name, sent_ms=sent_ms,
                        answered_ms=now_ms(), status=answer.status, answer=answer.body, place=place)
        return answer.status

    def _gateway(self, draw: random.Random) -> tuple[Site, str]:
        site = draw.choice(self.sites)
        return site, draw.choice(site.cluster.coordinators)

    def _call_on(self, draw: random.Random) -> None:
        """Some keys are tried only once, so that the log shows what a refusal has stored."""
        while not self.stopping.wait(0.03):
            lot, (key, body) = draw.random(), self.payment(draw)
            if lot < 0.15 or not self._answered:
                if self.call(*self._gateway(draw), key, body) == 200:
                    self._begun.append((key, body))
                    self._answered.append(key)
            elif lot < 0.2:
                self.call(*self._gateway(draw), *draw.choice([("", body), (key, body[:-1]), (key, body + b"\n" + body),
                                                              (draw.choice(self._answered), body)]))
            elif lot < 0.3:
                self._insist(draw, *draw.choice(self._begun))
            elif lot < 0.45:
                self._insist(draw, *self._begun[-1])  # Its first caller most likely still waits.
            else:
                self._begun.append((key, body))
                self._insist(draw, key, body)

    def _insist(self, draw: random.Random, key: str, body: bytes) -> None:
        while self.call(*self._gateway(draw), key, body) in (0, 429, 503, 504) and not self.stopping.wait(0.1):
            pass

    def _watch(self, draw: random.Random) -> None:
        while not self.stopping.wait(0.1):
            card = draw.randrange(draw.choice([HOT_CARDS, HOT_CARDS, self.size.cards]))
            kind, path = draw.choice([("job", f"/v1/jobs/{JOB}"), ("metrics", "/metrics"),
                                      *[("state", f"/v1/jobs/{JOB}/state/count?key={card}")] * 6])
            (site, url), sent_ms = self._gateway(draw), now_ms()
            answer = site.cluster.ask(url, "GET", path, headers=bearer(site.read_token), seconds=8)
            self._looks.add(kind=kind, site=site.number, url=url, card=card, sent_ms=sent_ms, answered_ms=now_ms(),
                            status=answer.status, answer=_gist(kind, answer))

    def _send_pays(self, draw: random.Random) -> None:
        def message() -> tuple[str, bytes | None, str]:
            key, body = self.payment(draw, HOT_CARDS if draw.random() < 0.1 else self.size.cards)
            return f"till-{draw.randrange(100)}", body, key

        self._produce(draw, PAYS, message,
                      lambda ms: (ms + ms // (PERIOD_SECONDS * 1000) * BURST_SECONDS * 1000) * self.size.rate // 1000)

    def _send_merchants(self, draw: random.Random) -> None:
        def message() -> tuple[str, bytes | None, str]:
            shop, number = draw.randrange(SHOPS), next(self._ids)
            return str(shop), json.dumps({"id": shop, "fee": number}).encode() if number % 4 else None, f"fee-{number}"

        self._produce(draw, MERCHANTS, message, lambda ms: ms // 130)

    def _produce(self, draw: random.Random, topic: str, message: Callable[[], tuple[str, bytes | None, str]],
                 due_after: Callable[[int], int]) -> None:
        waiting: dict[int, tuple[str, bytes | None, str]] = {}

        def answered(ticket: int, error: int, partition: int, offset: int) -> None:
            key, value, trace = waiting.pop(ticket)
            self._produced.add(topic=topic, key=key, value=value and value.decode(), trace=trace, error=error)

        settings, start_ms, sent = self.sites[0].cluster.kafka_settings() | GATHERING, now_ms(), 0
        producer = Producer(settings, topic, 5, answered, lambda: None)
        while not self.stopping.wait(0.005):
            while sent < due_after(now_ms() - start_ms):
                sent += 1
                key, value, trace = waiting[sent] = message()
                if not producer.send_message(sent, draw.randrange(PARTITIONS[topic]), key, value, ("trace", trace)):
                    answered(sent, -1, -1, -1)
            producer.poll(0)
            if producer.has_given_up():
                producer.flush(5000)
                producer = Producer(settings, topic, 5, answered, lambda: None)
        producer.flush(180_000)
        for ticket in list(waiting):
            answered(ticket, -1, -1, -1)


def _gist(kind: str, answer: Answer) -> object:
    if answer.status != 200:
        return answer.body
    if kind == "metrics":
        found = re.findall(rf'^takt_job_counter_total{{name="{JOB}",counter="(\w+)"(?:,label="(\w*)")?}} (\S+)$',
                           answer.body, re.MULTILINE)
        return {f"{counter}.{label}".rstrip("."): int(float(value)) for counter, label, value in found}
    return {name: value for name, value in json.loads(answer.body).items()
            if kind == "state" or name in ("state", "committed_batch", "counters", "archive", "waiting_for", "attempt")}
