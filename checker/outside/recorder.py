"""Runs two fraud jobs and their clients, and writes down all that they send and get. It judges nothing."""

import json
import os
import re
import subprocess
import threading
import time
from functools import partial
from itertools import count
from pathlib import Path
from typing import Callable

from .cluster import Cluster, at_once
from .producer import GATHERING, Producer
from .record import (INPUT_TOPIC, JOBS, KAFKA_JOB, PARTITIONS, SHARDED_TOPICS, SHARDS, SINK_TOPICS, STORE_JOB, VIEWS,
                     Entry, Ledger, log_of, now_ms, times_of)
from .retention import Retention
from .side_jobs import SideJobs
from .traffic import Traffic, profile

DRAIN_SECONDS = 180
# Answers that nobody collects fill the library's queue, so a sender that is behind its schedule collects them too.
POLL_EVERY = 100


class Tap:
    """Saves what a live client prints, and when."""

    def __init__(self, command: list[str], path: Path) -> None:
        self.path = path
        with path.with_name(path.name + ".stderr").open("wb") as errors:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors)
        self.thread = threading.Thread(target=self._copy, daemon=True)
        self.thread.start()

    def _copy(self) -> None:
        assert self.process.stdout
        with self.path.open("wb", buffering=0) as out, times_of(self.path).open("w") as times:
            while chunk := os.read(self.process.stdout.fileno(), 1 << 20):
                out.write(chunk)
                times.write(f"{now_ms()} {out.tell()}\n")

    def end(self, patience_s: float) -> int:
        self.thread.join(patience_s)
        if self.thread.is_alive():
            self.process.terminate()
            self.thread.join()
        return self.process.wait()


class Recorder:
    def __init__(self, cluster: Cluster, folder: Path, seed: int, kafka_rate: int, store_rate: int,
                 **settings: object) -> None:
        """The settings go to the judges."""
        folder.mkdir(parents=True)
        self.cluster, self.folder, self.seed, self.kafka_rate = cluster, folder, seed, kafka_rate
        self.source = ""
        self.stopping = threading.Event()
        self.senders: list[threading.Thread] = []
        self.readers: list[Tap] = []
        self.consumers: list[Tap] = []
        self.http = Ledger(folder / "http")
        self.summary: Entry = {"seed": seed, "kafka_rate": kafka_rate, "store_rate": store_rate,
                               "has_transactions": cluster.has_transactions, "twin": cluster.twin, **settings}
        (folder / "profile.json").write_text(profile(seed, store_rate))
        self.produced, self.renamed = Ledger(folder / "produced"), Ledger(folder / "renamed")
        self.side_jobs = SideJobs(cluster, folder, seed)
        self.retention = Retention(cluster, folder, seed)
        cluster.create_sink_topics(dict.fromkeys([*SINK_TOPICS.values(), *SHARDED_TOPICS.values()], 1)
                                   | {SHARDED_TOPICS["bursts"]: SHARDS})

    def start(self, backlog_s: int, timestamps: str | None) -> None:
        cluster = self.cluster
        stamped_by = {"timestamps": timestamps} if timestamps else {}
        self.source = cluster.address(INPUT_TOPIC, partitions=PARTITIONS, backlog=backlog_s * self.kafka_rate,
                                      accept="requests_without_key", **stamped_by)
        cluster.submit({KAFKA_JOB: ["fraud", "--source", self.source,
                                    "--sink", cluster.address(SINK_TOPICS["decisions"])],
                        STORE_JOB: ["fraud", "--source", log_of(self.folder, "profile")]})
        self._start_readers()
        self.consumers = [Tap(cluster.consumer(topic, "-u"), self.folder / f"{sink}.{name}.live")
                          for sink, topics in (("sink", SINK_TOPICS), ("shards", SHARDED_TOPICS))
                          for name, topic in topics.items()]
        self.summary["started_ms"] = now_ms()
        self._spawn(partial(self._produce, 1, self.kafka_rate))
        self._spawn(partial(self._produce, 5, self.kafka_rate // 2))
        for index, url in enumerate(cluster.coordinators):
            self._start_http_clients(url, index)
        if not cluster.has_transactions:
            self._start_keyed_clients()

    def start_side_jobs(self) -> None:
        at_once([self.side_jobs.start, self.retention.start])

    def change_build(self, cluster: Cluster) -> None:
        """The readers start again, since they may not understand another build's nodes.

        An earlier release did not keep `accept=requests_without_key`, so the job is told again, as the manual says.
        """
        for tap in self.readers:
            tap.end(0)
            tap.path.rename(tap.path.with_suffix(".before"))
        self.cluster = self.side_jobs.cluster = cluster
        self._start_readers()
        self.retention.change_build(cluster)
        cluster.run("reconnect", "--name", KAFKA_JOB, "--source", self.source)
        if cluster.has_transactions:
            self._start_keyed_clients()

    def finish(self) -> None:
        """Stops sending, waits for the jobs to take it all in, and stops them, which ends their readers."""
        self.summary["ended_ms"] = now_ms()
        self.stopping.set()
        at_once([self.side_jobs.finish, self.retention.finish])
        for sender in self.senders:
            sender.join()
        log = subprocess.run(self.cluster.consumer(INPUT_TOPIC, "-e"), stdout=subprocess.PIPE,
                             timeout=DRAIN_SECONDS, check=True).stdout
        deadline = time.monotonic() + DRAIN_SECONDS
        while self._records_taken() < log.count(b"\n") and time.monotonic() < deadline:
            time.sleep(1)
        at_once(partial(self.cluster.run, "stop", "--name", job) for job in JOBS)
        self.summary["exits"] = {tap.path.name: tap.end(DRAIN_SECONDS) for tap in self.readers}
        at_once(partial(tap.end, 5) for tap in self.consumers)
        (self.folder / "summary.json").write_text(json.dumps(self.summary))

    def abandon(self) -> None:
        self.stopping.set()
        self.side_jobs.steady.set()
        self.retention.abandon()
        for tap in self.readers + self.consumers:
            tap.end(0)

    def _start_readers(self) -> None:
        self.readers = [Tap([*self.cluster.reader(job, view), "--follow"], self.folder / f"{job}.{view}.live")
                        for job in JOBS for view in VIEWS]

    def _records_taken(self) -> int:
        return sum(job["records"] for job in self.cluster.status()["jobs"] if job["name"] == KAFKA_JOB)

    def _spawn(self, work: Callable[[], None]) -> None:
        self.senders.append(threading.Thread(target=work, daemon=True))
        self.senders[-1].start()

    def _produce(self, in_flight: int, rate: int) -> None:
        """Sends on a fixed schedule, whatever the answers."""
        traffic = Traffic(self.seed, in_flight)
        waiting: dict[int, tuple[int, bytes]] = {}

        def answered(ticket: int, error: int, partition: int, offset: int) -> None:
            due_ms, value = waiting.pop(ticket)
            self.produced.add(due_ms=due_ms, answered_ms=now_ms(), value=value.decode("latin-1"), error=error,
                              partition=partition, offset=offset, in_flight=in_flight)

        def connect() -> Producer:
            return Producer(self.cluster.kafka_settings() | GATHERING, INPUT_TOPIC, in_flight, answered,
                            lambda: self.renamed.add(at_ms=now_ms(), in_flight=in_flight))

        producer = connect()
        start_ms, sent = now_ms(), 0
        while not self.stopping.is_set():
            while (due_ms := start_ms + sent * 1000 // rate) <= now_ms():
                sent += 1
                waiting[sent] = (due_ms, traffic.transaction_or_junk(due_ms))
                partition = int(PARTITIONS * traffic.random.random() ** 1.5)
                if not producer.send(sent, partition, waiting[sent][1]):
                    answered(sent, -1, partition, -1)
                if sent % POLL_EVERY == 0:
                    producer.poll(0)
            producer.poll(2)
            if producer.has_given_up():
                producer.flush(5000)
                producer = connect()
        producer.flush(DRAIN_SECONDS * 1000)
        for ticket in list(waiting):
            answered(ticket, -1, -1, -1)

    def _start_http_clients(self, url: str, index: int) -> None:
        """Each coordinator is asked whether it leads or not, so that a stale one gets work too."""
        input_traffic, steering = Traffic(self.seed, 10 + index), Traffic(self.seed, 100 + index)

        def ingest() -> None:
            values = [input_traffic.transaction(now_ms()) for _ in range(20)]
            self._ask("ingest", url, "POST", f"/v1/ingest/{KAFKA_JOB}", b"\n".join(values))

        def steer() -> None:
            path = f"/v1/jobs/{steering.random.choice(JOBS)}/parameters/weights"
            self._ask("weights", url, "PUT", path, json.dumps(steering.weights()).encode())

        self._repeat(0.05, ingest)
        self._repeat(7, steer)
        self._repeat(0.2, lambda: self._ask("leader", url, "GET", "/metrics", None))

    def _start_keyed_clients(self) -> None:
        """Two clients send the same requests to all coordinators in turn, each until it has a 200."""
        def send_all(first: int) -> None:
            traffic, urls = Traffic(self.seed, 20), self.cluster.coordinators
            for number in count():
                body = b"\n".join(traffic.transaction(start_ms + 200 * number) for _ in range(20))
                for turn in count(first):
                    if self.stopping.wait(max(0.05, (start_ms + 200 * number - now_ms()) / 1000)):
                        return
                    if self._ask("ingest", urls[turn % len(urls)], "POST", f"/v1/ingest/{KAFKA_JOB}", body,
                                 f"request-{number}") == 200:
                        break

        start_ms = now_ms()
        for first in range(2):
            self._spawn(partial(send_all, first))

    def _repeat(self, pause_s: float, work: Callable[[], object]) -> None:
        def loop() -> None:
            while not self.stopping.wait(pause_s):
                work()
        self._spawn(loop)

    def _ask(self, kind: str, url: str, method: str, path: str, body: bytes | None, key: str = "") -> int:
        sent_ms = now_ms()
        status, answer, _ = self.cluster.ask(url, method, path, body, key)
        if kind == "leader" and status == 200:
            answer = json.dumps({name: int(float(value)) for name, value
                                 in re.findall(r"^takt_(leader|epoch) (\S+)$", answer, re.MULTILINE)})
        self.http.add(kind=kind, url=url, path=path, sent_ms=sent_ms, answered_ms=now_ms(),
                      body=(body or b"").decode(), key=key, status=status, answer=answer)
        return status
