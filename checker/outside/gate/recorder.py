"""Submits the job, steers it, and saves its topics."""

import json
import subprocess
import threading
import time
from itertools import count
from pathlib import Path
from typing import Callable

from .. import jars
from ..cluster import Cluster
from ..outputs import parse_batch
from ..record import Entry, Ledger, now_ms
from ..recorder import Tap
from . import tokens
from .clients import Clients, Site
from .plan import (BATCH_MS, FIRST_LIMIT, JOB, MERCHANTS, OUTPUTS, PARTITIONS, PAYS, SHADOW, SHADOWS_CODE,
                   SINK_PARTITIONS, SINK_TOPICS, Size)

PATIENCE_SECONDS = 300
STEERING_PAUSE_SECONDS = 10
BACKLOG_SECONDS = 25
UPGRADE_SECONDS = 600
PROMOTION_SECONDS = 120
LEVEL_MS = 1000


class Gate:
    """It runs from its making on."""

    def __init__(self, cluster: Cluster, folder: Path, seed: int, size: Size, archive: str | None,
                 shadow: bool = False) -> None:
        folder.mkdir()
        self.folder, self.size, self.archive = folder.resolve(), size, archive
        (folder / "plan.json").write_text(json.dumps({"kept": size.kept, "archive": archive}))
        self.steering, self._steady, self._limits = Ledger(folder / "steering"), threading.Event(), count(1)
        self.first = tokens.site_of(0, cluster)
        cluster.run("submit", "--name", JOB, self._jar(0), "--batch", f"{BATCH_MS}ms", *self.addresses(cluster),
                    *(["--archive", archive] if archive else []))
        self._first_code, self._new_code = 0, threading.Lock()
        if shadow:  # It begins with the job, since the brokers trim what a later one would need.
            cluster.run("submit", "--name", SHADOW, self._jar(SHADOWS_CODE), "--shadow-of", JOB, "--twin", "off",
                        "--spread", "2", *self._sources(cluster))
        self._taps = [Tap(_consumer(cluster, topic, "-u"), folder / f"sink.{view}.live")
                      for view, topic in SINK_TOPICS.items()]
        self.clients = Clients(self.first, folder, seed, size)
        if shadow:  # One that is behind rests while its live job is late.
            wait_until(self._shadow_is_level, PROMOTION_SECONDS)
        self.clients.start_callers()
        self._threads = [threading.Thread(target=self._steer, daemon=True),
                         threading.Thread(target=tokens.revoke_again_and_again, daemon=True,
                                          args=(self.first, self.clients, self.steering, self._steady))]
        for thread in self._threads:
            thread.start()

    def addresses(self, cluster: Cluster) -> list[str]:
        """Takt creates all these topics."""
        return [*self._sources(cluster),
                "--sink", cluster.address(SINK_TOPICS["decisions"], partitions=SINK_PARTITIONS)]

    def promote(self) -> None:
        """It is refused while the shadow is behind. One that never succeeds is a breach, and the run goes on."""
        deadline = time.monotonic() + PROMOTION_SECONDS
        with self._new_code:
            while time.monotonic() < deadline:
                if self._change_code(SHADOWS_CODE, "promote", "--name", SHADOW, promotion=True):
                    self._first_code = SHADOWS_CODE
                    return
                time.sleep(1)
            subprocess.run(self.first.cluster.command("cancel", "--name", SHADOW), timeout=PATIENCE_SECONDS)

    def _shadow_is_level(self) -> bool:
        cluster = self.first.cluster
        live, shadow = (json.loads(answer.body)["committed_batch"] if answer.status == 200 else -1 for answer in
                        [cluster.ask(cluster.coordinators[0], "GET", f"/v1/jobs/{job}") for job in (JOB, SHADOW)])
        return bool(shadow >= 0 and (live - shadow) * BATCH_MS <= LEVEL_MS)

    def _sources(self, cluster: Cluster) -> list[str]:
        pays = cluster.address(PAYS, partitions=PARTITIONS[PAYS], backlog=BACKLOG_SECONDS * self.size.rate)
        merchants = cluster.address(MERCHANTS, partitions=PARTITIONS[MERCHANTS])
        return [f"--source=pays={pays}", f"--source=merchants={merchants}", f"--source=changes={merchants}"]

    def stop_steering(self) -> None:
        self._steady.set()
        for thread in self._threads:
            thread.join()

    def set_limit(self, site: Site) -> None:
        """It is repeated under one token until it is confirmed, so the loop knows each value's first batch."""
        number, sent_ms = next(self._limits), now_ms()
        value = FIRST_LIMIT + number + (-1) ** number * 2000

        def confirmed() -> bool:
            for url in site.cluster.coordinators:
                answer = site.cluster.ask(url, "PUT", f"/v1/jobs/{JOB}/parameters/limit", b"%d" % value,
                                          headers={"Takt-Token": f"limit-{number}"})
                self.steering.add(verb="set", site=site.number, value=value, sent_ms=sent_ms, answered_ms=now_ms(),
                                  status=answer.status, answer=answer.body)
                if answer.status == 200:
                    return True
            return False

        wait_until(confirmed)

    def save(self, site: Site) -> None:
        """What that cluster has committed."""
        (self.folder / f"{site.number}.job.json").write_text(json.dumps(job_on(site)))
        for view, path in (*((output, f"outputs/{output}") for output in OUTPUTS), ("batches", "batches")):
            answers = (site.cluster.ask(url, "GET", f"/v1/jobs/{JOB}/{path}") for url in site.cluster.coordinators * 3)
            whole = next(answer for answer in answers if answer.status == 200)
            (self.folder / f"{site.number}.{view}").write_text(whole.body)

    def finish(self) -> None:
        self.stop_steering()
        self.clients.finish()
        site = self.clients.sites[-1]
        time.sleep(5)  # A gateway may still append for a caller that has gone.
        for topic in (PAYS, MERCHANTS):
            _save(_consumer(site.cluster, topic, "-e"), self.folder / topic)
        ended_ms = now_ms()
        wait_until(lambda: committed_through_ms(site) > ended_ms)
        site.cluster.run("stop", "--name", JOB)
        self.save(site)
        for view, topic in SINK_TOPICS.items():
            _save(_consumer(site.cluster, topic, "-e"), self.folder / f"sink.{view}.final")
        wait_until(lambda: all(tap.path.read_bytes().count(b"\n") >= tap.path.with_suffix(".final").read_bytes()
                               .count(b"\n") for tap in self._taps), 15)

    def abandon(self) -> None:
        self._steady.set()
        self.clients.stopping.set()
        for tap in self._taps:
            tap.end(0)

    def _steer(self) -> None:
        for turn in count(1):
            if self._steady.wait(STEERING_PAUSE_SECONDS):
                return
            if turn % 4 or self._new_code.locked():
                self.set_limit(self.first)
                continue
            with self._new_code:
                code = self._first_code + turn // 4
                self._change_code(code, "upgrade", "--name", JOB, self._jar(code))

    def _change_code(self, code: int, verb: str, *args: str, promotion: bool = False) -> bool:
        """The judges hold a promotion to all that they ask of an upgrade."""
        command, sent_ms = self.first.cluster.command(verb, *args), now_ms()
        result = subprocess.run(["timeout", str(UPGRADE_SECONDS), *command], capture_output=True, text=True)
        self.steering.add(verb="upgrade", code=code, sent_ms=sent_ms, answered_ms=now_ms(), status=result.returncode,
                          answer=result.stderr, promotion=promotion)
        return not result.returncode

    def _jar(self, code: int) -> str:
        jar = self.folder / f"gate-{code}.jar"
        jars.build(self.first.cluster.takt, jar, Path(__file__).with_name("GateJob.java"),
                   {"CODE": f"{code} +", "KEPT": f"{self.size.kept} +"})
        return str(jar)


def job_on(site: Site) -> Entry:
    return next((job for job in site.cluster.status()["jobs"] if job["name"] == JOB), {})


def committed_through_ms(site: Site) -> int:
    """When the last committed batch closed, or 0."""
    url = site.cluster.coordinators[0]
    job = site.cluster.ask(url, "GET", f"/v1/jobs/{JOB}")
    last = json.loads(job.body)["committed_batch"] if job.status == 200 else 0
    batches = site.cluster.ask(url, "GET", f"/v1/jobs/{JOB}/batches?from_batch={last}")
    listed = batches.body.encode().splitlines()[1:] if batches.status == 200 else []
    return parse_batch(listed[-1]).closed_at_ms if listed else 0


def wait_until(holds: Callable[[], bool], seconds: float = PATIENCE_SECONDS) -> None:
    """If it never holds, the judges find what is missing."""
    deadline = time.monotonic() + seconds
    while not holds() and time.monotonic() < deadline:
        time.sleep(1)


def _consumer(cluster: Cluster, topic: str, flag: str) -> list[str]:
    return cluster.consumer(topic, flag, "-J")


def _save(command: list[str], path: Path) -> None:
    with path.open("wb") as out:
        subprocess.run(command, stdout=out, check=True, timeout=PATIENCE_SECONDS)
