"""Runs a job that keeps its output only briefly, and reads it where retention is at work."""

import json
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

from .cluster import Cluster
from .fraud import BATCH_MS
from .record import BRIEF_JOB, RETAIN_MS, Ledger, log_of, now_ms

PATIENCE_SECONDS = 180


class Retention:
    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.probes = Ledger(folder / "probes")
        self.ended = threading.Event()
        self.prober = threading.Thread(target=self._probe, daemon=True)
        self.sleeper: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self.cluster.run("submit", "--name", BRIEF_JOB, "fraud", "--source", log_of(self.folder, "small"),
                         "--retain", f"{RETAIN_MS}ms")
        self._put_a_reader_to_sleep()
        self.prober.start()

    def change_build(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._kill_the_sleeper()
        self._put_a_reader_to_sleep()

    def finish(self) -> None:
        """Wakes the reader, which retention has long overtaken."""
        assert self.sleeper
        self.ended.set()
        self.prober.join()
        self.cluster.run("stop", "--name", BRIEF_JOB)
        self.sleeper.send_signal(signal.SIGCONT)
        _, errors = self.sleeper.communicate(timeout=PATIENCE_SECONDS)
        (self.folder / "overtaken.json").write_text(json.dumps(
            {"from_batch": self.from_batch, "status": self.sleeper.returncode, "stderr": errors.decode()}))

    def abandon(self) -> None:
        self.ended.set()
        self._kill_the_sleeper()

    def _kill_the_sleeper(self) -> None:
        if self.sleeper:
            self.sleeper.kill()
            self.sleeper.wait()

    def _put_a_reader_to_sleep(self) -> None:
        """It has its own session, since a frozen process is hung up on when the shell of its group ends."""
        job = next(job for job in self.cluster.status()["jobs"] if job["name"] == BRIEF_JOB)
        self.from_batch, path = job["committed_batch"] + 1, self.folder / f"{BRIEF_JOB}.overtaken"
        command = [*self.cluster.reader(BRIEF_JOB, "decisions"), "--follow", "--from-batch", str(self.from_batch)]
        with path.open("wb") as out:
            self.sleeper = subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, start_new_session=True)
        while path.stat().st_size < 1000 and self.sleeper.poll() is None:
            time.sleep(0.1)
        self.sleeper.send_signal(signal.SIGSTOP)

    def _probe(self) -> None:
        """Asks for a few batches on either side of the oldest that is kept."""
        while not self.ended.wait(0.5):
            url, path = self.random.choice(self.cluster.coordinators), f"/v1/jobs/{BRIEF_JOB}"
            job = self.cluster.ask(url, "GET", path)
            if job.status != 200:
                continue
            oldest = json.loads(job.body)["first_kept_batch"]
            first = max(0, oldest + self.random.randint(-2, 5))
            query = f"?from_batch={first}&through_batch={first + 1000 // BATCH_MS}"
            batches = self.cluster.ask(url, "GET", f"{path}/batches?from_batch={oldest}")
            rows = self.cluster.ask(url, "GET", f"{path}/outputs/decisions{query}")
            self.probes.add(answered_ms=now_ms(), oldest=oldest, from_batch=first, status=rows.status, body=rows.body,
                            next_batch=int(rows.headers.get("takt-next-batch", first)),
                            batches=batches.body.splitlines()[1:] if batches.status == 200 else [])
