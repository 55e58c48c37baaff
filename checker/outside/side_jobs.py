"""Runs the side jobs beside the fraud jobs, steers them, and follows them over HTTP."""

import json
import re
import subprocess
import threading
import time
from functools import partial
from itertools import count, cycle
from pathlib import Path
from typing import Callable

from . import jars
from .cluster import Cluster, at_once
from .record import (EXPORTED_JOBS, FIT_JOB, FIT_SLICES, INPUT_TOPIC, PAIR_JOB, PAIR_TOPICS, SHARDED_TOPICS, SHARDS,
                     SIDE_VIEWS, TALLY_JOB, TIMED_JOB, Ledger, log_of, now_ms)

STEERING_PAUSE_SECONDS = 12
PATIENCE_SECONDS = 180
REFIT = ("refit", "--option", "iterations=2000000000", "--option", f"slices={FIT_SLICES}")


class SideJobs:
    """`cluster` may be replaced while they run."""

    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        self.cluster, self.folder = cluster, folder
        self.jar = folder.resolve() / "timed.jar"
        self.steering, self.exports = Ledger(folder / "steering"), Ledger(folder / "exports")
        self.steady, self.ended = threading.Event(), threading.Event()
        self.turn, self.tally_turn = threading.Lock(), threading.Lock()
        self.has_pair = not cluster.has_transactions  # The first release has one source and one sink.
        self.followers: list[threading.Thread] = []
        (folder / "fit.json").write_text(json.dumps({
            "seed": seed, "partitions": 5, "cards": 1500, "merchants": 100, "fraud_share": 0.3,
            "phases": [{"seconds": 20, "rate": 400}]}))
        (folder / "small.json").write_text(json.dumps({
            "seed": seed, "partitions": 7, "cards": 5000, "merchants": 100,
            "phases": [{"seconds": 7200, "rate": 300}]}))
        jars.timed_jar(cluster.takt, self.jar)

    def start(self) -> None:
        jobs = {TIMED_JOB: [str(self.jar), "--source", source_of(self.folder, TIMED_JOB),
                            "--sink", self.cluster.address(SHARDED_TOPICS["bursts"], shards=SHARDS)],
                FIT_JOB: [*REFIT, "--source", source_of(self.folder, FIT_JOB)],
                TALLY_JOB: [self._tally_jar(0), "--source", log_of(self.folder, "small")]}
        if self.has_pair:
            pair = self.jar.with_name("pair.jar")
            jars.pair_jar(self.cluster.takt, pair)
            jobs[PAIR_JOB] = [str(pair), *self._pair_topics(), "--source", "log=" + log_of(self.folder, "small")]
        self.cluster.submit(jobs)
        self.followers = [_spawn(self._follow, job, view) for job, view in SIDE_VIEWS]
        _spawn(self._steer)
        _spawn(self._grow_and_export)

    def finish(self) -> None:
        self.steady.set()
        with self.turn, self.tally_turn:
            at_once(partial(self.command, job, "stop")
                    for job in (TIMED_JOB, FIT_JOB, TALLY_JOB, *[PAIR_JOB] * self.has_pair))
        self.ended.set()
        for follower in self.followers:
            follower.join(PATIENCE_SECONDS)

    def command(self, job: str, verb: str, *args: str, noted_as: str = "") -> str:
        """Notes the answer, and returns stdout. A stop or resume is repeated until the job's state shows it."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            sent_ms = now_ms()
            result = subprocess.run(self.cluster.command(verb, "--name", job, *args), capture_output=True, text=True)
            self.steering.add(job=job, verb=noted_as or verb, sent_ms=sent_ms, answered_ms=now_ms(),
                              status=result.returncode, answer=result.stderr)
            goal = {"stop": "stopped", "resume": "running"}.get(verb)
            if result.returncode == 0 or goal is None or any(
                    (each["name"], each["state"]) == (job, goal) for each in self.cluster.status()["jobs"]):
                return result.stdout
            time.sleep(1)
        return ""

    def _steer(self) -> None:
        """Upgrades one job and stops and resumes the other, in turn. The pair is told to reconnect."""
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
                if self.has_pair:
                    self.command(PAIR_JOB, "reconnect", *self._pair_topics())

    def _pair_topics(self) -> list[str]:
        return [f"--source=topic={self.cluster.address(INPUT_TOPIC)}",
                *(f"--sink={output}={self.cluster.address(topic)}" for output, topic in PAIR_TOPICS.items())]

    def _grow_and_export(self) -> None:
        """Upgrades the tally, offers it code that lacks a field, and exports one of the other jobs."""
        for version in count(1):
            self.steady.wait(STEERING_PAUSE_SECONDS)
            with self.tally_turn:
                if self.steady.is_set():
                    return
                self.command(TALLY_JOB, "upgrade", self._tally_jar(version))
                self.command(TALLY_JOB, "upgrade", self._tally_jar(0), noted_as="downgrade")
                self._export(EXPORTED_JOBS[version % len(EXPORTED_JOBS)], f"export-{version}")

    def _tally_jar(self, version: int) -> str:
        jar = self.jar.with_name(f"tally-{version}.jar")
        if not jar.exists():
            jars.tally_jar(self.cluster.takt, jar, version)
        return str(jar)

    def _export(self, job: str, name: str) -> None:
        if printed := re.search(r"\d+", self.command(job, "export", "--to", str(self.jar.with_name(name)))):
            self.exports.add(job=job, export=name, first_batch=int(printed[0]))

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


def source_of(folder: Path, job: str) -> str:
    return log_of(folder, "fit") + "?paced=false" if job == FIT_JOB else log_of(folder, "profile")


def _spawn(work: Callable[..., None], *args: str) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread
