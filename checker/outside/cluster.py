"""The cluster as its users reach it: the takt command, HTTP and kcat."""

import http.client
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Callable, Iterable, NamedTuple

from . import jars
from .connections import Connections
from .record import Entry

WITHOUT_PAIRS = ("paced=false", "files:", "end=", "cuts=none")
CONNECTIONS = Connections()


class Answer(NamedTuple):
    """The status is 0, and the body the error, if there was no whole answer."""

    status: int
    body: str
    headers: dict[str, str]


@dataclass(frozen=True)
class Cluster:
    """`has_transactions` says that the first release has written the sinks' first rows.

    `brokers_folder` is that of the cluster whose brokers this one uses, if it has none of its own.
    """

    takt: str
    folder: Path
    brokers: str
    coordinators: list[str]
    twin: str | None = None
    has_transactions: bool = False
    brokers_folder: Path | None = None
    keeps_connections: bool = False

    def command(self, verb: str, *args: str) -> list[str]:
        paced = verb == "submit" and not any(word in arg for arg in args for word in WITHOUT_PAIRS)
        twin = ["--twin", self.twin] if self.twin and paced and "--twin" not in args else []
        return [self.takt, verb, "--cluster", str(self.folder), *args, *twin]

    def run(self, verb: str, *args: str) -> bytes:
        return subprocess.run(self.command(verb, *args), stdout=subprocess.PIPE, check=True,
                              timeout=300).stdout

    def submit(self, jobs: dict[str, list[str]]) -> None:
        """Each job's name and arguments."""
        at_once(partial(self.run, "submit", "--name", name, *args) for name, args in jobs.items())

    def reader(self, job: str, view: str) -> list[str]:
        return self.command("read", "--name", job, *(["--batches"] if view == "batches" else ["--output", view]))

    def status(self) -> Entry:
        return whole_status_of(self.takt, self.folder)

    def events(self) -> list[Entry]:
        """The latest on the leader's status page."""
        for url in self.coordinators * 30:
            if (answer := self.ask(url, "GET", "/v1/overview")).status == 200:
                events: list[Entry] = json.loads(answer.body)["events"]
                return events
            time.sleep(0.5)
        raise RuntimeError(f"no coordinator shows its events: {answer}")

    def _for_brokers(self, name: str) -> Path:
        return (self.brokers_folder or self.folder) / name

    def brokers_need_tls(self) -> bool:
        return self._for_brokers("kafka.properties").exists()

    def address(self, topic: str, **options: object) -> str:
        """A job's source or sink."""
        if self.brokers_need_tls():
            options["config"] = self._for_brokers("kafka.properties")
        query = "&".join(f"{name}={value}" for name, value in options.items())
        return f"kafka://{self.brokers}/{topic}?{query}".rstrip("?")

    def kafka_settings(self) -> dict[str, str]:
        settings = {"bootstrap.servers": self.brokers, "reconnect.backoff.max.ms": "500"}
        if self.brokers_need_tls():
            settings |= {"security.protocol": "ssl", "ssl.endpoint.identification.algorithm": "none",
                         "ssl.ca.location": str(self._for_brokers("ca.pem")),
                         "ssl.key.location": str(self._for_brokers("node.pem")),
                         "ssl.certificate.location": str(self._for_brokers("node.pem"))}
        return settings

    def create_sink_topics(self, partitions: dict[str, int]) -> None:
        """Their brokers stamp each record as they append it, which shows the order without a word from the workers."""
        copies = min(3, len(self.brokers.split(",")))
        login = self._for_brokers("kafka.properties").read_text() if self.brokers_need_tls() else ""
        with tempfile.TemporaryDirectory() as folder:
            command, settings = jars.kafka_user(self.takt, Path(folder)), Path(folder, "user.properties")
            settings.write_text(f"{login}\nbootstrap.servers={self.brokers}\n")
            at_once(partial(subprocess.run, [*command, str(settings), "create", topic, str(count), str(copies),
                                             f"min.insync.replicas={min(2, copies)}", "flush.messages=1",
                                             "retention.ms=-1", "message.timestamp.type=LogAppendTime"],
                            check=True, timeout=300) for topic, count in partitions.items())

    def consumer(self, topic: str, *flags: str) -> list[str]:
        """A consumer that prints partition, offset, timestamp and value, or with the flag -J whole messages as JSON."""
        isolation = "read_committed" if self.has_transactions else "read_uncommitted"
        settings = self.kafka_settings() | {
            "isolation.level": isolation, "auto.offset.reset": "error", "fetch.wait.max.ms": "200",
            "fetch.error.backoff.ms": "50", "socket.timeout.ms": "3000"}
        options = [word for key, value in settings.items() for word in ("-X", f"{key}={value}")]
        form = [] if "-J" in flags else ["-f", "%p %o %T %s\n"]
        return ["kcat", "-C", "-E", "-q", "-t", topic, "-o", "beginning", *form, *options, *flags]

    def ask(self, url: str, method: str, path: str, body: bytes | None = None, key: str = "",
            headers: dict[str, str] | None = None, seconds: float = 30) -> Answer:
        """Waits long enough for a frozen coordinator to wake up and answer."""
        connection = CONNECTIONS.take(url, self.folder / "ca.pem", seconds)
        secret = (self.folder / "secret").read_text().strip()
        headers = {"Authorization": f"Bearer {secret}"} | ({"Idempotency-Key": key} if key else {}) | (headers or {})
        try:
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
            text = answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Answer(0, repr(error), {})
        if self.keeps_connections:
            CONNECTIONS.keep(url, connection)
        else:
            connection.close()
        return Answer(answer.status, text, {name.lower(): value for name, value in answer.getheaders()})


def at_once(steps: Iterable[Callable[[], object]]) -> None:
    """For steps that mostly wait."""
    with ThreadPoolExecutor(16) as pool:
        for future in [pool.submit(step) for step in steps]:
            future.result()


def prepare_fast_starts(takt: str) -> None:
    """The launcher archives its classes only at `cluster up`, which this wrong option then ends."""
    subprocess.run([takt, "cluster", "up", "--no-such-option"], capture_output=True)


def write_kafka_login(keys: Path) -> None:
    """The settings with which Java clients reach the brokers of a cluster from `init`."""
    (keys / "kafka.properties").write_text(
        f"security.protocol=SSL\nssl.truststore.type=PEM\nssl.truststore.location={keys}/ca.pem\n"
        f"ssl.keystore.type=PEM\nssl.keystore.location={keys}/node.pem\n"
        "ssl.endpoint.identification.algorithm=\n")


def is_first_release(takt: str) -> bool:
    """It has transactions in its sinks, one source and sink for a job, and neither stored cuts nor keyed requests."""
    return b"reconnect" not in subprocess.run([takt, "--help"], stdout=subprocess.PIPE, check=True).stdout


def coordinators_of(status: Entry, scheme: str = "http") -> list[str]:
    """The URLs of a local cluster."""
    addresses = [node["address"].split(":") for node in status["nodes"] if node["role"] == "coordinator"]
    return [f"{scheme}://{host}:{int(port) + 1}" for host, port in addresses]


def status_of(takt: str, folder: Path) -> Entry:
    status: Entry = json.loads(subprocess.run([takt, "status", "--cluster", str(folder), "--json"],
                                              stdout=subprocess.PIPE, check=True, timeout=60).stdout)
    return status


def whole_status_of(takt: str, folder: Path) -> Entry:
    """A starved command can miss a metastore that serves (N902). A fault would then miss its leader."""
    for _ in range(5):
        status = status_of(takt, folder)
        if "no majority" not in (status.get("problem") or ""):
            break
    return status
