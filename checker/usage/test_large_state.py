"""State that does not fit in the workers' heaps, through a damaged disk, a crash and a handover."""

import json
import os
import signal
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from drill.findings import until
from outside import jars
from outside.inputs import read_dump

from .harness import TAKT, ClusterTest, takt
from .history import first_difference

CARDS = 250_000
DAMAGE_EVERY_BYTES = 50_000
SOURCE = "synthetic:" + json.dumps({
    "seed": 60, "cards": CARDS, "phases": [{"preload": True, "rate": 20_000}, {"seconds": 60, "rate": 3000}]})


class LargeState(ClusterTest):
    shape = ["--workers", "3", "--replicas", "2"]

    @classmethod
    def setUpClass(cls) -> None:
        cls.enterClassContext(patch.dict(os.environ, TAKT_JAVA_OPTS="-Xmx300m"))
        super().setUpClass()

    def test_every_row_is_the_plain_loops(self) -> None:
        jar = self.scratch / "history.jar"
        jars.build(TAKT, jar, Path(__file__).with_name("HistoryJob.java"), {})
        self.ok("submit", "--name", "history", str(jar), "--source", SOURCE, "--spread", "all", "--twin", "off")
        damaged, killed, terminated = self.nodes("worker")

        self.reach(CARDS + 20_000)
        files = list(Path(damaged["dir"]).rglob("*state-*"))
        self.assertGreater(sum(file.stat().st_size for file in files), 10_000_000, "no state went to disk")
        for file in files:
            _flip_bits(file)
        for records, worker, sign in ((60_000, killed, signal.SIGKILL), (120_000, terminated, signal.SIGTERM)):
            self.reach(CARDS + records)
            os.kill(worker["pid"], sign)
            self.assertTrue(until(lambda: worker["pid"] not in [node["pid"] for node in self.nodes("worker")], 65))
            self.up()

        self.batches("history", "--follow")
        dump = self.scratch / "input"
        dump.write_text(takt("log", "dump", SOURCE).stdout)
        rows = (tuple(map(int, row)) for row in self.rows("history", "seen"))
        self.assertEqual("", first_difference(read_dump(dump), rows))

    def reach(self, records: int) -> None:
        until(lambda: (job := self.job("history"))["records"] >= records or bool(job["failure"]), 180)
        job = self.job("history")
        self.assertGreaterEqual(job["records"], records, job)


def _flip_bits(path: Path) -> None:
    """In place, since the worker has the file open."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        for at in range(0, path.stat().st_size, DAMAGE_EVERY_BYTES):
            os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in os.pread(file.fileno(), 1, at)), at)
