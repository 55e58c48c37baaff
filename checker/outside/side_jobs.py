"""Runs a refit and a job with timers beside the fraud jobs, steers them, and follows them over HTTP."""

import json
import subprocess
import tempfile
import threading
import time
from itertools import count, cycle
from pathlib import Path
from typing import Callable

from .cluster import Cluster
from .record import (FIT_JOB, FIT_SLICES, SHARDED_TOPICS, SHARDS, SIDE_VIEWS, TIMED_JOB, Ledger, now_ms)

STEERING_PAUSE_SECONDS = 12
PATIENCE_SECONDS = 180
REFIT = ("refit", "--option", "iterations=2000000000", "--option", f"slices={FIT_SLICES}")


class SideJobs:
    """`cluster` may be replaced while they run."""

    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        self.cluster, self.folder = cluster, folder
        self.jar = folder.resolve() / "timed.jar"
        self.steering = Ledger(folder / "steering")
        self.steady, self.ended = threading.Event(), threading.Event()
        self.turn = threading.Lock()
        self.followers: list[threading.Thread] = []
        (folder / "fit.json").write_text(json.dumps({
            "seed": seed, "partitions": 5, "cards": 1500, "merchants": 100, "fraud_share": 0.3,
            "phases": [{"seconds": 20, "rate": 400}]}))
        _build_jar(cluster.takt, self.jar)

    def start(self) -> None:
        self.cluster.run("submit", "--name", TIMED_JOB, str(self.jar), "--source", log_of(self.folder, "profile"),
                         "--sink", self.cluster.address(SHARDED_TOPICS["bursts"], shards=SHARDS))
        self.cluster.run("submit", "--name", FIT_JOB, *REFIT, "--source", log_of(self.folder, "fit") + "?paced=false")
        self.followers = [_spawn(self._follow, job, view) for job, view in SIDE_VIEWS]
        _spawn(self._steer)

    def finish(self) -> None:
        self.steady.set()
        with self.turn:
            for job in (TIMED_JOB, FIT_JOB):
                self.command(job, "stop")
        self.ended.set()
        for follower in self.followers:
            follower.join(PATIENCE_SECONDS)

    def command(self, job: str, verb: str, *args: str) -> None:
        """Notes the answer. A stop or resume that fails is repeated until the job's state shows it."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            sent_ms = now_ms()
            result = subprocess.run(self.cluster.command(verb, "--name", job, *args), capture_output=True, text=True)
            self.steering.add(job=job, verb=verb, sent_ms=sent_ms, answered_ms=now_ms(), status=result.returncode,
                              answer=result.stderr)
            goal = {"stop": "stopped", "resume": "running"}.get(verb)
            if result.returncode == 0 or goal is None or any(
                    (each["name"], each["state"]) == (job, goal) for each in self.cluster.status()["jobs"]):
                return
            time.sleep(1)

    def _steer(self) -> None:
        """Upgrades one job and stops and resumes the other, in turn."""
        for job, upgrade in cycle([(TIMED_JOB, (str(self.jar),)), (FIT_JOB, ()), (TIMED_JOB, ()), (FIT_JOB, REFIT)]):
            self.steady.wait(STEERING_PAUSE_SECONDS)
            with self.turn:
                if self.steady.is_set():
                    return
                if upgrade:
                    self.command(job, "upgrade", *upgrade)
                else:
                    self.command(job, "stop")
                    self.command(job, "resume")

    def _follow(self, job: str, view: str) -> None:
        """As the HTTP API's page says: an answer that is cut is dropped, and asked for again elsewhere."""
        path, next_batch = "batches" if view == "batches" else f"outputs/{view}", 0
        with (self.folder / f"{job}.{view}.live").open("w", buffering=1) as out:
            for turn in count():
                url, ended = self.cluster.coordinators[turn % len(self.cluster.coordinators)], self.ended.is_set()
                answer = self.cluster.ask(url, "GET", f"/v1/jobs/{job}/{path}?from_batch={next_batch}&wait_ms=1000")
                if answer.status == 200:
                    out.write(answer.body.partition("\n")[2] if out.tell() else answer.body)
                    before, next_batch = next_batch, int(answer.headers["takt-next-batch"])
                    if ended and before == next_batch:
                        return
                time.sleep(0.5)


def log_of(folder: Path, profile: str) -> str:
    return "synthetic:" + (folder / f"{profile}.json").read_text()


def _spawn(work: Callable[..., None], *args: str) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def _build_jar(takt: str, jar: Path) -> None:
    """`takt` is a clone's command or an archive's."""
    home = Path(takt).resolve().parent
    api = next(found for lib in (".build/current/lib", "../lib") for found in (home / lib).glob("takt-api-*.jar"))
    with tempfile.TemporaryDirectory() as classes:
        services = Path(classes, "META-INF/services")
        services.mkdir(parents=True)
        (services / "takt.api.Job").write_text("TimedJob\n")
        subprocess.run(["javac", "--release", "17", "-cp", api, "-d", classes,
                        Path(__file__).with_name("TimedJob.java")], check=True)
        subprocess.run(["jar", "cf", jar, "-C", classes, "."], check=True)
