"""A cluster as an operator runs it on many machines: keys from `init`, and `takt node` on each host."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

from outside import jars, stock
from outside.cluster import Answer, Cluster, write_kafka_login
from outside.gate.store import Store
from outside.network import Network
from outside.record import Entry, Ledger, now_ms

from .findings import arrange, until

HERE = Path(__file__).parent
ROLES = {"m": "metastore", "c": "coordinator", "w": "worker", "k": "kafka"}
START_S = 240
SMALL_JVM = "-Xmx700m -XX:MaxDirectMemorySize=700m -XX:TieredStopAtLevel=1"


@dataclass(frozen=True)
class Setup:
    """`earlier` is the last release's command, `stock` a folder with Kafka's jars, and `weed` SeaweedFS's program."""

    takt: str
    earlier: str | None
    seed: int
    twin: str | None
    stock: Path | None
    timing_binds: bool
    weed: str | None


class Site:
    """Nodes are named m0, c0, w0, k0 and so on. Unchanged Kafka, if given, stands for three brokers."""

    def __init__(self, setup: Setup, takt: str, folder: Path, workers: int, brokers: int) -> None:
        os.environ.setdefault("TAKT_JAVA_OPTS", SMALL_JVM)
        self.setup, self.takt, self.folder, self.keys = setup, takt, folder, folder / "keys"
        self.random, self.network, self.events = random.Random(setup.seed), Network(), Ledger(folder / "events")
        self.stock = setup.stock if brokers == stock.BROKERS else None
        self.members, self.coordinators, self.workers, self.brokers = (
            [f"{letter}{index}" for index in range(count)] for letter, count in zip(ROLES, (3, 2, workers, brokers)))
        self.nodes = self.members + self.coordinators + self.workers + self.brokers
        self.hosts = {node: self.network.add(node) for node in self.nodes}
        self.store = Store(setup.weed, folder / "store") if setup.weed else None
        for node in self.nodes if self.store else []:
            self.network.share_loopback(node)
        self.started: dict[str, subprocess.Popen[bytes]] = {}
        self.init(self.keys)
        self.jar = folder / "account.jar"
        jars.build(takt, self.jar, HERE / "AccountJob.java", {})
        self.kafka_command = jars.kafka_user(takt, folder)
        for index, node in enumerate(self.brokers):
            if self.stock:
                stock.prepare(self.stock, folder / f"{node}.properties", self.disk(node), index,
                              f"{self.hosts[node]}:9092", [f"{self.hosts[each]}:9093" for each in self.brokers])
        self.up()

    @property
    def cluster(self) -> Cluster:
        return Cluster(self.takt, self.keys, ",".join(f"{self.hosts[node]}:9092" for node in self.brokers),
                       [f"https://{self.hosts[node]}:7411" for node in self.coordinators], self.setup.twin)

    def init(self, keys: Path) -> None:
        subprocess.run([self.takt, "cluster", "init", "--dir", keys, "--metastore",
                        ",".join(self.hosts[node] for node in self.members)], check=True, capture_output=True)
        if not self.stock:
            write_kafka_login(keys)

    def disk(self, node: str) -> Path:
        return self.folder / node

    def log(self, node: str) -> str:
        return (self.folder / f"{node}.out").read_text(errors="replace")

    def start(self, *nodes: str, keys: Path | None = None, disk: Path | None = None,
              brokers: list[str] | None = None) -> None:
        """What is given by name replaces the node's own."""
        for node in nodes:
            self.events.add(at_ms=now_ms(), start=node, takt=self.takt, keys=str(keys), disk=str(disk))
            role, host = ROLES[node[0]], self.hosts[node]
            command = [self.takt, "node", role, "--cluster", str(keys or self.keys), "--dir",
                       str(disk or self.disk(node)), "--health", host]
            if role == "kafka":
                listed = brokers or self.brokers
                command += ["--brokers", ",".join(self.hosts[each] for each in listed),
                            "--index", str(listed.index(node))]
            elif role != "metastore":
                command += ["--listen", host, "--id", node, "--rehearse", "false"]
                command += ["--cores", "1"] if role == "worker" else []
            if self.stock and node in self.brokers:
                command = [*stock.java_on(self.stock), "kafka.Kafka", str(self.folder / f"{node}.properties")]
            with (self.folder / f"{node}.out").open("ab") as log:
                self.started[node] = subprocess.Popen([*self.network.on(node), *command], stdout=log, stderr=log)

    def send(self, sign: signal.Signals, *nodes: str) -> None:
        self.events.add(at_ms=now_ms(), signal=sign.name, nodes=nodes)
        for process in (process for node in nodes for process in self.network.processes(node)):
            with suppress(ProcessLookupError):
                os.kill(process, sign)

    def kill(self, *nodes: str) -> None:
        while any(map(self.runs, nodes)):
            self.send(signal.SIGKILL, *nodes)
            until(lambda: not any(map(self.runs, nodes)), 2, 0.05)
        for node in nodes:
            self.started[node].wait()

    def runs(self, node: str) -> bool:
        return node in self.started and (self.started[node].poll() is None or bool(self.network.processes(node)))

    def has_ended(self, node: str) -> bool:
        """By itself."""
        return not self.runs(node) and self.started[node].returncode != -signal.SIGKILL

    def empty(self, *nodes: str) -> None:
        self.events.add(at_ms=now_ms(), empty=nodes)
        for node in nodes:
            shutil.rmtree(self.disk(node))

    def healthy(self, node: str, path: str = "/health/ready") -> bool:
        if self.stock and node in self.brokers:
            listed = subprocess.run(["kcat", "-L", "-b", self.hosts[node]], capture_output=True).stdout
            return listed.count(b"  broker ") == len(self.brokers)
        try:
            with urlopen(f"http://{self.hosts[node]}:7430{path}", timeout=10):
                return True
        except OSError:
            return False

    def unready(self, nodes: list[str]) -> list[str]:
        """Waits until each is ready or has ended."""
        until(lambda: all(not self.runs(node) or self.healthy(node) for node in nodes), START_S, 1)
        return [node for node in nodes if not until(lambda: self.healthy(node), 10 * self.runs(node))]

    def revive(self) -> list[str]:
        """Starts what does not run, as a supervisor would. Returns the nodes that do not get ready."""
        self.start(*(node for node in self.nodes if not self.runs(node)))
        return self.unready(self.nodes)

    def up(self) -> None:
        arrange(not (unready := self.revive()), f"the start of {unready}")
        arrange(until(self.leader), "a leader")

    def ask(self, node: str, method: str, path: str, body: bytes | None = None,
            headers: dict[str, str] | None = None, seconds: float = 30) -> Answer:
        return self.cluster.ask(f"https://{self.hosts[node]}:7411", method, path, body, "", headers, seconds)

    def leader(self) -> str:
        """Empty while none says that it leads."""
        return next((node for node in self.coordinators if self.ask(node, "GET", "/health/leader").status == 200), "")

    def ask_leader(self, method: str, path: str, body: bytes | None = None,
                   headers: dict[str, str] | None = None, seconds: float = 30) -> Answer:
        arrange(leader := until(self.leader), "a leader")
        return self.ask(leader, method, path, body, headers, seconds)

    def job(self, name: str) -> Entry:
        """Empty if there is no such job, or no answer."""
        for node in self.coordinators:
            if (answer := self.ask(node, "GET", f"/v1/jobs/{name}")).status == 200:
                job: Entry = json.loads(answer.body)
                return job
        return {}

    def call(self, verb: str, *args: str | Path, seconds: float = 180) -> subprocess.CompletedProcess[str]:
        """A command that does not end has the status -1."""
        command, at_ms = self.cluster.command(verb, *map(str, args)), now_ms()
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired as late:
            result = subprocess.CompletedProcess(command, -1, "", f"no end in {seconds} s: {late.stderr!r}")
        self.events.add(at_ms=at_ms, until_ms=now_ms(), command=command[1:], status=result.returncode,
                        stdout=result.stdout[:200], stderr=result.stderr[-2000:])
        return result

    def kafka_user(self, *args: object) -> list[str]:
        """The command of KafkaUser.java."""
        settings, login = self.folder / f"user{time.monotonic_ns()}.properties", self.keys / "kafka.properties"
        settings.write_text(f"bootstrap.servers={self.cluster.brokers}\n" + ("" if self.stock else login.read_text()))
        return [*self.kafka_command, str(settings), *map(str, args)]

    def kafka(self, *args: object) -> str:
        result = subprocess.run(self.kafka_user(*args), capture_output=True, text=True, timeout=180)
        self.events.add(at_ms=now_ms(), kafka=list(map(str, args)), status=result.returncode)
        arrange(not result.returncode, f"{args}: {result.stderr[-600:]}")
        return result.stdout.strip()

    def create(self, topic: str, partitions: int, *settings: str) -> None:
        """A safe topic, unless the settings say otherwise."""
        copies = min(3, len(self.brokers))
        safe = [f"min.insync.replicas={min(2, copies)}", "flush.messages=1", "retention.ms=-1"]
        by_name = {each.split("=")[0]: each for each in [*safe, *settings]}
        self.kafka("create", topic, partitions, copies, *by_name.values())

    def topics(self) -> dict[str, list[Entry]]:
        """Each topic's partitions."""
        options = [word for pair in self.cluster.kafka_settings().items() for word in ("-X", "=".join(pair))]
        listed = json.loads(subprocess.run(["kcat", "-L", "-J", "-m", "60", *options], capture_output=True).stdout)
        return {topic["topic"]: topic["partitions"] for topic in listed["topics"]}
