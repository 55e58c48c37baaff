"""Kills, stops, freezes and restarts the nodes of a cluster on this machine, and swaps or damages their disks."""

import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from itertools import zip_longest
from pathlib import Path
from typing import Callable, Sequence

from . import damage
from .cluster import Cluster, whole_status_of
from .exits import Exits
from .record import Entry, Ledger, now_ms
from .stock import StockBrokers

ROLES = ("worker", "coordinator", "metastore", "kafka")
KINDS = ("kill", "freeze", "old-disk", "empty-disk")
DAMAGE = ("flipped-bits", "missing-files")
# Longer than the promised catch-up, so that it is the others who must catch up.
TIMED_OUTAGE_SECONDS = 14
SUCCESSION_SECONDS = 4
# Longer than a handover may take, so that the judge sees one that takes too long.
TERMINATION_SECONDS = 75
RETIREMENT_SECONDS = 300


class LocalFaults:
    """With stock brokers, a fault of a broker's disk is only a kill: Takt promises nothing for those disks."""

    scheme = "http"

    def __init__(self, takt: str, folder: Path, workers: int, seed: int, stock: StockBrokers | None,
                 brokers: int = 3) -> None:
        self.takt, self.folder, self.workers, self.stock = takt, folder, workers, stock
        self.brokers = 0 if stock else brokers
        self.copies = folder.with_name("old-disks")
        self.random = random.Random(seed)
        self.exits = Exits()
        self.pairs: dict[str, list[list[str]]] = {}

    def up(self) -> None:
        subprocess.run([self.takt, "cluster", "up", "--dir", str(self.folder), "--workers", str(self.workers),
                        "--cores", "1", *(["--kafka", str(self.brokers)] if self.brokers else [])],
                       check=True, timeout=600, stdout=subprocess.DEVNULL)
        if self.stock:
            self.stock.up()

    def down(self) -> None:
        if self.stock:
            self.stock.down()
        subprocess.run([self.takt, "cluster", "down", "--dir", str(self.folder)], check=True, timeout=120)

    def status(self) -> Entry:
        return whole_status_of(self.takt, self.folder)

    def timed_outages(self, ledger: Ledger) -> None:
        for kind in ("kill", "freeze"):
            self._round(ledger, [(kind, self._pick("worker"))], TIMED_OUTAGE_SECONDS)

    def storm(self, ledger: Ledger) -> None:
        """Every kind of fault on every role, in a seeded order. No round takes two disks of one role."""
        self._round(ledger, [("copy-disk", node) for node in self.nodes()], 1)
        singles = [(kind, role) for kind in KINDS for role in ROLES]
        self.random.shuffle(singles)
        for kind, role in singles:
            self._round(ledger, [(kind, self._pick(role))], self.random.uniform(4, 7))
        for _ in range(3):
            self._round(ledger, [(self.random.choice(KINDS), node) for node in self._pick_each(ROLES)], 5)
        self.restart_all(ledger, "old-disk")
        time.sleep(10)
        for role in ROLES:
            self._round(ledger, [("full-disk", self._pick(role))], 8)
        time.sleep(5)

    def short_storm(self, ledger: Ledger) -> None:
        self.strike_all_roles(ledger)
        self.two_leaders_in_a_row(ledger)
        for kind in DAMAGE:
            self.restart_all(ledger, kind)

    def strike_all_roles(self, ledger: Ledger) -> None:
        """Each kind of fault once, on a node of every role at the same time."""
        self._round(ledger, [("copy-disk", node) for node in self.nodes()], 1)
        for kind in self.random.sample([*KINDS, "full-disk"], len(KINDS) + 1):
            self._round(ledger, [(kind, node) for node in self._pick_each(ROLES)], 6)

    def strike_a_pair(self, ledger: Ledger, job: str) -> None:
        """Both members of its first place die, and one loses its disk. Two workers do if it has no pair."""
        workers = [node for node in self.nodes() if node["role"] == "worker"]
        members = self.pairs.get(job, [[]])[0]
        first, second = sorted(workers, key=lambda node: node["id"] not in members)[:2]
        self._round(ledger, [("kill", first), ("empty-disk", second)], 4)

    def kill_a_worker_and_the_leader(self, ledger: Ledger, when: Callable[[], object]) -> None:
        """Both are chosen first, so that they die as soon as `when` returns."""
        struck = self._pick_each(("worker", "coordinator"))
        when()
        self._round(ledger, [("kill", node) for node in struck], 2)

    def two_leaders_in_a_row(self, ledger: Ledger) -> None:
        """Each role's leader is frozen. Its successor is killed as the first wakes, still believing that it leads."""
        first = self._pick_each(ROLES[1:])
        others = [node for node in self.nodes() if node not in first]
        at_ms = now_ms()
        for node in first:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(SUCCESSION_SECONDS)
        leading = {node["id"] for node in self.status()["nodes"] if node["leader"]}
        second = [max((node for node in others if node["role"] == role), key=lambda node: node["id"] in leading)
                  for role in ROLES[1:]]
        ledger.add(at_ms=at_ms, until_ms=now_ms(), what=", ".join(f"freeze {node['id']}" for node in first),
                   roles=list(ROLES[1:]))
        for node in first:
            os.kill(node["pid"], signal.SIGCONT)
        self._round(ledger, [("kill", node) for node in second], 5)

    def forget_old_disks(self) -> None:
        """They take as much room as the cluster did."""
        for copy in self.copies.glob("*/"):
            shutil.rmtree(copy)

    def damage_files(self, ledger: Ledger) -> None:
        """On one node of each role: first while the others serve, and then with all of them killed."""
        for kind in DAMAGE:
            self._round(ledger, [(kind, node) for node in self._pick_each(ROLES)], 1)
        for kind in DAMAGE:
            self.restart_all(ledger, kind)
        time.sleep(5)

    def retire_a_worker(self, ledger: Ledger) -> None:
        """Once it may be shut down, its disk is lost together with another worker's."""
        leaver, other = self.random.sample([node for node in self.nodes() if node["role"] == "worker"], 2)
        at_ms = now_ms()
        if status := subprocess.run(["timeout", str(RETIREMENT_SECONDS), self.takt, "retire", "--cluster",
                                     str(self.folder), leaver["id"]]).returncode:
            ledger.add(at_ms=at_ms, until_ms=at_ms, what=f"retire {leaver['id']}", roles=[],
                       breach=f"it ended with status {status} after {(now_ms() - at_ms) // 1000} s")
            return
        self._round(ledger, [("empty-disk", leaver), ("empty-disk", other)], 4)

    def terminate_workers(self, ledger: Ledger, terminations: Ledger, cluster: Cluster) -> None:
        """SIGTERM for the busiest worker: first alone, and then with the leader killed in the handover."""
        time.sleep(20)  # Jobs that still recover from the last round have nothing to hand over.
        for alone in (True, False):
            leader = self._pick("coordinator")
            worker = _busiest([node for node in self.nodes() if node["role"] == "worker"])
            moving = [job["name"] for job in cluster.status()["jobs"] if not job["waiting_for"]]
            what = f"terminate {worker['id']}" + ("" if alone else f", kill {leader['id']}")
            print(time.strftime("%T"), what, file=sys.stderr)
            at_ms = now_ms()
            os.kill(worker["pid"], signal.SIGTERM)
            if not alone:
                time.sleep(0.3)
                os.kill(leader["pid"], signal.SIGKILL)
            status = self.exits.status(worker["pid"], TERMINATION_SECONDS)
            ended_ms = now_ms()
            if status is None:
                os.kill(worker["pid"], signal.SIGKILL)
            time.sleep(SUCCESSION_SECONDS)
            terminations.add(worker=worker["id"], alone=alone, at_ms=at_ms, ended_ms=ended_ms, status=status,
                             moving=moving, events=[event for event in cluster.events() if event["at_ms"] >= at_ms])
            ledger.add(at_ms=at_ms, until_ms=now_ms(), what=what, roles=["worker"] + ([] if alone else ["coordinator"]))
            self.up()
            time.sleep(5)

    def restart_in_turn(self, ledger: Ledger) -> None:
        """A rolling restart, as the chart's: one node of each role gets SIGTERM, and the next once all are back."""
        nodes = self.nodes()
        for row in zip_longest(*([node for node in nodes if node["role"] == role] for role in ROLES)):
            turn = [node for node in row if node]
            what = ", ".join(f"restart {node['id']}" for node in turn)
            print(time.strftime("%T"), what, file=sys.stderr)
            at_ms = now_ms()
            for node in turn:
                os.kill(node["pid"], signal.SIGTERM)
            for node in turn:
                if self.exits.status(node["pid"], TERMINATION_SECONDS) is None:
                    raise RuntimeError(f"{node['id']} does not end on SIGTERM")
            ledger.add(at_ms=at_ms, until_ms=now_ms(), what=what, roles=[])
            self.up()

    def state_on_disk_bytes(self) -> int:
        total = 0
        for node in self.nodes():
            with suppress(FileNotFoundError):
                total += sum(file.stat().st_size for file in Path(node["dir"]).rglob("*state-*")
                             if node["role"] == "worker")
        return total

    def change_build(self, ledger: Ledger, takt: str) -> None:
        """Kills all nodes at once, and starts another build on their folders."""
        nodes, self.takt = self.nodes(), takt
        self._round(ledger, [("kill", node) for node in nodes], 1)

    def restart_all(self, ledger: Ledger, disk_fault: str) -> None:
        """Kills all nodes at once. One of each role comes back with the fault."""
        unlucky = {node["id"] for node in self._pick_each(ROLES)}
        self._round(ledger, [(disk_fault if node["id"] in unlucky else "kill", node)
                             for node in self.nodes()], 1)

    def nodes(self) -> list[Entry]:
        """It notes each job's pairs too."""
        status = self.status()
        own: list[Entry] = status["nodes"]
        self.pairs = {job["name"]: pairs for job in status["jobs"]
                      if (pairs := [place for place in job.get("pairs") or [] if len(place) == 2])}
        nodes = own + (self.stock.nodes() if self.stock else [])
        if ended := [node["id"] for node in nodes if node["pid"] is None]:
            raise RuntimeError(f"{', '.join(ended)} ended without a fault; see the logs in {self.folder}")
        for node in own:
            self.exits.watch(node["pid"])
        return nodes

    def _pick(self, role: str) -> Entry:
        return self._pick_each([role])[0]

    def _pick_each(self, roles: Sequence[str]) -> list[Entry]:
        """Each role's leader, if it has one."""
        everyone, picked = self.nodes(), []
        for role in roles:
            nodes = [node for node in everyone if node["role"] == role]
            drawn = self.random.choice(nodes)
            picked.append(next((node for node in nodes if node["leader"]), drawn))
        return picked

    def _round(self, ledger: Ledger, faults: list[tuple[str, Entry]], outage_s: float) -> None:
        faults = [("kill" if self.stock and node["role"] == "kafka" and kind != "freeze" else kind, node)
                  for kind, node in faults]
        names = [f"{kind} {node['id']}" for kind, node in faults]
        print(time.strftime("%T"), ", ".join(names), file=sys.stderr)
        at_ms = now_ms()
        for kind, node in faults:
            if kind == "full-disk":
                _limit_files(node["pid"], 0)
            else:
                os.kill(node["pid"], signal.SIGSTOP if kind == "freeze" else signal.SIGKILL)
        time.sleep(outage_s)
        ledger.add(at_ms=at_ms, until_ms=now_ms(), what=", ".join(names),
                   roles=[node["role"] for _, node in faults], paired=list(self.pairs))
        for kind, node in faults:
            self._prepare_return(kind, node)
        self.up()
        self._settle(ledger)

    def _settle(self, ledger: Ledger) -> None:
        """A job that has failed breaks the run. It is resumed all the same, so that its answers can be judged."""
        deadline = time.monotonic() + 5
        for job in self.status()["jobs"]:
            if job["state"] == "failed":
                ledger.add(at_ms=now_ms(), until_ms=now_ms(), what=f"resume {job['name']}", roles=[],
                           breach=f"it had failed: {job['failure']}")
                subprocess.run([self.takt, "resume", "--cluster", str(self.folder), "--name", job["name"]], timeout=300)
        time.sleep(max(0, deadline - time.monotonic()))

    def _prepare_return(self, kind: str, node: Entry) -> None:
        disk, copy = Path(node["dir"]), self.copies / node["id"]
        self.copies.mkdir(exist_ok=True)
        if kind == "freeze":
            os.kill(node["pid"], signal.SIGCONT)
        elif kind == "full-disk":
            with suppress(ProcessLookupError):  # A node may end when it cannot write.
                _limit_files(node["pid"], resource.RLIM_INFINITY)
            time.sleep(1)
        elif kind == "copy-disk":
            shutil.rmtree(copy, ignore_errors=True)
            subprocess.run(["cp", "-a", disk, copy], check=True)
        elif kind in DAMAGE:
            with self.folder.with_name("damage").open("a") as notes:
                notes.writelines(f"{now_ms()} {note}\n" for note in damage.harm(kind, disk, self.random))
        elif kind != "kill":
            for log in disk.glob("*.log"):
                shutil.copy(log, self.copies / f"{node['id']}.{now_ms()}.{log.name}")
            shutil.rmtree(disk)
            if kind == "old-disk":
                subprocess.run(["cp", "-a", copy, disk], check=True)
            else:
                disk.mkdir()


def _busiest(nodes: list[Entry]) -> Entry:
    """By the CPU time of the next second, since status does not say which workers compute."""
    def ticks(node: Entry) -> int:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        return int(fields[11]) + int(fields[12])

    before = {node["id"]: ticks(node) for node in nodes}
    time.sleep(1)
    return max(nodes, key=lambda node: ticks(node) - before[node["id"]])


def _limit_files(pid: int, size_bytes: int) -> None:
    """At 0, every write to a file fails. It stands in for a full disk, which only root could make."""
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))
