"""A cluster with a host for each node, so that its links can be cut too. It must run in namespaces of its own."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from .cluster import prepare_fast_starts, write_kafka_login
from .faults import ROLES, TIMED_OUTAGE_SECONDS, LocalFaults
from .network import CLIENTS, Network
from .record import Entry, Ledger, now_ms

PORTS = {"metastore": 7400, "coordinator": 7410, "worker": 7420, "kafka": 9092}
HEALTH_PORT = 7430
# Clients and the object store reach a node through all but "unplug", so a deposed leader is still asked.
# The nodes of one "split" reach each other.
CUTS = ("cut-off", "unplug", "mute", "deafen", "split")
# Longer than the 10 s for which a node may serve tokens by what it last heard.
CUT_SECONDS = 12
# A lone worker that is away for over 10 s has its catch-up timed, which is done before the side jobs start.
LONE_CUT_SECONDS = 8
START_SECONDS = 600


class HostedFaults(LocalFaults):
    scheme = "https"

    def __init__(self, takt: str, folder: Path, workers: int, seed: int) -> None:
        super().__init__(takt, folder, workers, seed, None)
        self.network = Network()
        self.roles = {f"{role}-{index}": role
                      for role, count in zip(PORTS, (3, 2, workers, self.brokers)) for index in range(count)}
        for name in self.roles:
            self.network.add(name)
            self.network.share_loopback(name)
        self.last_pids: dict[str, int] = {}
        subprocess.run([takt, "cluster", "init", "--dir", folder, "--metastore", self._listed("metastore")],
                       check=True, capture_output=True)
        write_kafka_login(folder)
        prepare_fast_starts(takt)

    def up(self) -> None:
        missing = [name for name in self.roles if self._pid(name) is None]
        for name in missing:
            self._start(name)
        deadline = time.monotonic() + START_SECONDS
        for name in missing:
            while not self._is_ready(name):
                time.sleep(0.2)
                if self._pid(name) is None or time.monotonic() > deadline:
                    raise RuntimeError(f"{name} does not start; see {self.folder / name}.out")

    def down(self) -> None:
        for pid in (pid for name in self.roles for pid in self.network.processes(name)):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def status(self) -> Entry:
        """With the processes, folders and brokers, which Takt knows only of a cluster from `up`."""
        status = super().status()
        leading = {node["id"] for node in status["nodes"] if node["leader"]}
        nodes = [{"id": name, "role": role, "address": self._address(name), "pid": self._pid(name),
                  "dir": str(self.folder / name), "leader": name in leading} for name, role in self.roles.items()]
        return status | {"kafka": self._listed("kafka"), "nodes": nodes}

    def timed_outages(self, ledger: Ledger) -> None:
        super().timed_outages(ledger)
        self._cut(ledger, "cut-off", ["worker"], TIMED_OUTAGE_SECONDS)

    def storm(self, ledger: Ledger) -> None:
        """Then each role is cut off alone, and then all at once."""
        super().storm(ledger)
        for role in ROLES:
            self._cut(ledger, "cut-off", [role], LONE_CUT_SECONDS)
        self.cut_all_roles(ledger, len(CUTS))

    def cut_all_roles(self, ledger: Ledger, kinds: int) -> None:
        """That many kinds of cut strike a node of every role at once."""
        for kind in self.random.sample(CUTS, kinds):
            self._cut(ledger, kind, list(ROLES), CUT_SECONDS)

    def short_storm(self, ledger: Ledger) -> None:
        self.cut_all_roles(ledger, 2)
        super().short_storm(ledger)

    def _cut(self, ledger: Ledger, kind: str, roles: list[str], seconds: float) -> None:
        struck = [node["id"] for node in self._pick_each(roles)]
        what = ", ".join(f"{kind} {name}" for name in struck)
        print(time.strftime("%T"), what, file=sys.stderr)
        at_ms = now_ms()
        for host, toward in lost_links(kind, struck, list(self.roles)):
            self.network.mute(host, toward)
        time.sleep(seconds)
        ledger.add(at_ms=at_ms, until_ms=now_ms(), what=what, roles=roles, paired=list(self.pairs))
        self.network.heal()
        self._settle(ledger)

    def _start(self, name: str) -> None:
        if name in self.last_pids:
            self.exits.status(self.last_pids[name], 10)  # A killed process keeps its ports until it is reaped.
        role, host = self.roles[name], self.network.addresses[name]
        named = ["--id", name, "--listen", host, "--rehearse", "false"]
        own = {"coordinator": named, "worker": [*named, "--cores", "1"],
               "kafka": ["--brokers", self._listed("kafka"), "--index", name.removeprefix("kafka-")]}.get(role, [])
        command = [*self.network.on(name), self.takt, "node", role, "--cluster", str(self.folder),
                   "--dir", str(self.folder / name), "--health", host, *own]
        with open(self.folder / f"{name}.out", "ab") as log:
            # A Popen would take the exit status for itself. Linux shares cores by session, so with a session
            # for each node, all clients and commands together would get one node's share.
            pid = os.posix_spawnp(command[0], command, os.environ, setpgroup=0,
                                  file_actions=[(os.POSIX_SPAWN_DUP2, log.fileno(), stream) for stream in (1, 2)])
        self.exits.watch(pid)
        self.last_pids[name] = pid

    def _pid(self, name: str) -> int | None:
        return min(self.network.processes(name), default=None)

    def _is_ready(self, name: str) -> bool:
        url = f"http://{self.network.addresses[name]}:{HEALTH_PORT}/health/ready"
        try:
            with build_opener(ProxyHandler({})).open(url, timeout=10):
                return True
        except OSError:
            return False

    def _address(self, name: str) -> str:
        return f"{self.network.addresses[name]}:{PORTS[self.roles[name]]}"

    def _listed(self, role: str) -> str:
        return ",".join(self._address(name) for name in self.roles if self.roles[name] == role)


def lost_links(kind: str, struck: list[str], nodes: list[str]) -> list[tuple[str, str]]:
    """Each sender, and the host that no longer hears it."""
    outward = {(name, other) for name in struck for other in nodes
               if other not in (struck if kind == "split" else [name])}
    inward = {(other, name) for name, other in outward}
    to_clients = {(name, CLIENTS) for name in struck if kind == "unplug"}
    return sorted({"mute": outward, "deafen": inward}.get(kind, outward | inward | to_clients))
