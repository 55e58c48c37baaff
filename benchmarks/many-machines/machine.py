#!/usr/bin/env python3
"""One run of the main job, as one machine of many takes part in it. Start it on all at about the same time.

It starts this machine's nodes, measures them, strikes them by the schedule, packs the results and ends by itself.
docs/many-machines.md has the steps.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import faults
import meter
import traces
from nodes import Nodes
from setting import BATCH_S, COORDINATORS, JOB, SERVERS, Setting, parse

FIRST_COMMIT_WAIT_S = 120
ASKS_AFTER_S = 50  # The readers' rehearsal and the dry run are over by then.
BENCH_WARM_UP_S = 10
LOG_BYTES = {"w": 30_000, "": 2_000_000}


class Machine:
    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.schedule = faults.parse(setting.faults)
        if setting.zones < 2 and any(fault.kind == "zone" for fault in self.schedule):
            raise SystemExit("the loss of a zone needs --zones")
        if setting.seconds <= setting.cards // setting.rate + BENCH_WARM_UP_S:
            raise SystemExit(f"the log must go on for more than {BENCH_WARM_UP_S} s after it has touched every card")
        self.nodes = Nodes(setting)
        self.began = time.monotonic()
        self.first_close = self.began + setting.lead
        self.ended = threading.Event()
        self.server = setting.index - setting.machines
        first = setting.index * setting.per_machine
        self.workers = range(first, first + setting.per_machine) if self.server < 0 else range(0)

    def run(self) -> None:
        self.order_meter()
        with (self.setting.work / "samples").open("w") as samples:
            sampler = subprocess.Popen([sys.executable, "-B", meter.__file__, self.setting.work / "orders"],
                                       stdout=samples)
        try:
            self.start_nodes()
            self.find_first_close()
            self.start_faults()
            end = self.first_close + self.setting.seconds
            self.wait_until(end + 2)
            if self.server == SERVERS - 1:
                self.fetch("manifests.json", f"/v1/jobs/{JOB}/batches?from_batch=0&format=json")
            self.wait_until(end + self.setting.grace)
        finally:
            self.ended.set()
            for process in (sampler, *self.nodes.running.values()):
                process.kill()
                process.wait()
            self.pack()
            shutil.rmtree(self.setting.work)

    def wait_until(self, moment: float) -> None:
        while (left := moment - time.monotonic()) > 0:
            self.order_meter()
            time.sleep(min(2, left))

    def order_meter(self) -> None:
        draft = self.setting.work / "draft"
        pids = [process.pid for process in list(self.nodes.running.values())]
        draft.write_text(json.dumps({"close": self.first_close, "pids": pids}))
        draft.replace(self.setting.work / "orders")

    def start_nodes(self) -> None:
        setting = self.setting
        for number in self.workers:
            self.nodes.start_worker(number)
        if 0 <= self.server < SERVERS:
            self.nodes.start_metastore()
            if self.server < COORDINATORS:
                self.nodes.start_coordinator()
            else:
                beside(self.watch)
        shard = self.server - SERVERS
        self.wait_until(self.began + setting.lead - (2 if shard > 0 else 0))
        if shard >= 0:
            profile = self.nodes.kept / "profile.json"
            profile.write_text(json.dumps(setting.profile()))
            self.nodes.start("bench", "bench", "--cluster", setting.cluster, "--profile", profile, "--name", JOB,
                             "--shard", f"{shard}/{setting.readers}", "--record", self.nodes.kept / "recording.json",
                             *setting.job.split())

    def find_first_close(self) -> None:
        """A worker that computes has it from its trace, by the cluster's clock. The others ask, one by one."""
        wait_s = ASKS_AFTER_S + 10 * self.setting.index / self.setting.machines if self.workers else 5
        asks_from = time.monotonic() + wait_s
        while time.monotonic() < asks_from + FIRST_COMMIT_WAIT_S:
            for number in self.workers:
                if standing := traces.standing(self.setting.work / f"w{number}" / "trace"):
                    self.first_close = standing.first_close
                    return
            if time.monotonic() > asks_from:
                try:
                    first = self.setting.get(f"/v1/jobs/{JOB}/batches?from_batch=0&through_batch=0&format=json")
                    self.first_close = json.loads(first)["closed_at_ms"] / 1000 - time.time() + time.monotonic()
                    return
                except (OSError, ValueError):
                    time.sleep(2)
            self.wait_until(time.monotonic() + 1)
        raise SystemExit("the job has committed nothing")

    def start_faults(self) -> None:
        striker = faults.Striker(self.nodes, self.first_close, self.ended)
        for number in self.workers:
            beside(striker.strike_worker, number, self.schedule)
        if 0 <= self.server < SERVERS:
            beside(striker.strike_leaders, self.schedule)

    def watch(self) -> None:
        with (self.nodes.kept / "overviews.json").open("w") as out:
            while not self.ended.wait(2):
                try:
                    view = json.loads(self.setting.get("/v1/overview"))
                except OSError:
                    continue
                view["workers"] = len(view["workers"])
                del view["events"]
                for job in view["jobs"]:
                    job["status"]["pairs"] = [len(pair) for pair in job["status"].get("pairs", [])]
                print(json.dumps(view), file=out, flush=True)

    def fetch(self, name: str, path: str) -> None:
        try:
            (self.nodes.kept / name).write_text(self.setting.get(path))
        except OSError as problem:
            print(problem, file=sys.stderr)

    def pack(self) -> None:
        setting, kept = self.setting, self.nodes.kept
        batches = round(setting.seconds / BATCH_S)
        results = {
            "setting": {key: str(value) if isinstance(value, Path) else value for key, value in vars(setting).items()},
            "cores": len(os.sched_getaffinity(0)),
            "events": [(round(at - self.first_close, 3), *what) for at, *what in self.nodes.events],
            "workers": {f"w{n}": traces.by_batch(setting.work / f"w{n}" / "trace", batches) for n in self.workers},
            **meter.sum_up(setting.work / "samples", self.first_close, batches)}
        (kept / "machine.json").write_text(json.dumps(results, separators=(",", ":")))
        for log in setting.work.glob("*/node.log"):
            most = LOG_BYTES["w" if self.workers else ""]
            (kept / f"{log.parent.name}.log").write_bytes(log.read_bytes()[:most])
        for out in kept.glob("*.out"):
            out.write_bytes(out.read_bytes()[-4000:])
        with tarfile.open(setting.work / "packed", "w:xz") as archive:
            for file in kept.iterdir():
                archive.add(file, file.name)
        shutil.move(setting.work / "packed", setting.out)


def beside(task: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, daemon=True).start()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    Machine(parse(__doc__)).run()
