"""What each release left behind, stopped or killed in mid-flight, goes on in this build and ends exact."""

import json
import os
import signal
import subprocess
import time
from functools import cache
from pathlib import Path

from outside import outputs
from outside.cluster import Cluster, status_of
from outside.fraud import decode
from outside.inputs import read_dump, read_log
from outside.outputs import Expected, Input, plain_loop
from outside.traffic import Traffic
from outside.verdict import Verdict

from .harness import ROOT, TAKT, ClusterTest, takt

WEIGHTS = "[30000, 50000, 3000, 250000, -30000, 40000, 100000, 300, 800]"
SOURCE = "synthetic:" + json.dumps({"seed": 3, "cards": 900, "partitions": 8, "invalid_share": 0.01,
                                    "phases": [{"seconds": 45, "rate": 2000}]})
SINKS = {"one-shard": 1, "three-shards": 3}


@cache
def released_takt(commit: str) -> str:
    """TAKT_RELEASE_COMMIT names its command. Otherwise it is taken from git, and builds itself once."""
    if named := os.environ.get(f"TAKT_RELEASE_{commit}"):
        return named
    folder = ROOT / ".build" / f"release-{commit}"
    if not (folder / "takt").exists():
        folder.mkdir(parents=True, exist_ok=True)
        archive = subprocess.run(["git", "-C", ROOT, "archive", commit], stdout=subprocess.PIPE, check=True).stdout
        subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    return str(folder / "takt")


class FirstRelease(ClusterTest):
    """The release makes all of it once, and each test takes up one part."""

    commit = "0dc1a56"
    shape = ["--workers", "3", "--kafka", "3"]
    old: Cluster
    new: Cluster
    files: Expected
    traffic = Traffic(1, 1)

    @classmethod
    def up(cls, *shape: str) -> None:
        release = released_takt(cls.commit)
        subprocess.run([release, "cluster", "up", "--dir", cls.folder, "--cores", "1", *cls.shape], check=True)
        brokers = status_of(release, cls.folder)["kafka"]
        cls.old = Cluster(release, cls.folder, brokers, [], has_transactions=True)
        cls.new = Cluster(TAKT, cls.folder, brokers, [], has_transactions=True)
        cls.start_jobs()
        cls.crash()
        super().up()

    @classmethod
    def start_jobs(cls) -> None:
        old = cls.old
        source, cls.files = cls.messy_files("files")
        old.run("submit", "--name", "files", "fraud", "--source", source, "--wait")
        old.run("submit", "--name", "stopped", "fraud", "--source", SOURCE, "--sink", old.address("heirloom"))
        old.run("set", "--name", "stopped", "weights", WEIGHTS)
        old.run("stop", "--name", "stopped")
        old.run("export", "--name", "stopped", "--to", str(cls.scratch / "export"))
        old.run("submit", "--name", "topic", "fraud", "--source", old.address("input", partitions=3),
                "--sink", old.address("answers"))
        for name, shards in SINKS.items():
            old.run("submit", "--name", name, "fraud", "--source", SOURCE, "--sink", old.address(name, shards=shards))
        for topic in ("answers", *SINKS):
            cls.produce()
            subprocess.run(old.consumer(topic, "-c", "2000"), stdout=subprocess.DEVNULL, check=True, timeout=180)
        cls.produce()

    @classmethod
    def produce(cls) -> None:
        values = b"\n".join(cls.traffic.transaction(index) for index in range(3000))
        subprocess.run(["kcat", "-P", "-b", cls.old.brokers, "-t", "input", "-X", "enable.idempotence=true"],
                       input=values, check=True, timeout=180)

    @classmethod
    def crash(cls) -> None:
        """The brokers stand still first, so that transactions stay open and committed batches unpublished."""
        nodes = cls.old.status()["nodes"]
        for node in nodes:
            if node["role"] == "kafka":
                os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(2)
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)

    def expected(self, name: str) -> Expected:
        dump = self.scratch / "dump.csv"
        dump.write_text(takt("log", "dump", SOURCE).stdout)
        return plain_loop(read_dump(dump), self.job(name))

    def consumed(self, topic: str) -> Path:
        path = self.scratch / f"{topic}.consumed"
        path.write_bytes(subprocess.run(self.new.consumer(topic, "-e"), stdout=subprocess.PIPE, check=True).stdout)
        return path

    def require_sink(self, topic: str, expected: Expected, last_batch: int) -> None:
        verdict = Verdict()
        log = sorted(read_log(self.consumed(topic)).items())
        places = [(place[0], json.loads(logged.value)["batch"]) for place, logged in log]
        self.assertTrue(places == sorted(places), "a partition is not in batch order")
        rows = sorted(outputs.rows_of_topic(self.consumed(topic), "decisions"), key=outputs.batch_of)
        outputs.judge_rows(verdict, topic, rows, expected.rows["decisions"])
        outputs.judge_markers(verdict, self.consumed(f"{topic}._batches"), last_batch, expected)
        self.assertFalse(verdict.breaches, verdict)

    def finish(self, name: str) -> int:
        """Returns the last batch, once it is published too."""
        last = int(self.batches(name, "--follow")[-1][0])
        deadline = time.monotonic() + 180
        while self.job(name)["state"] == "running" and time.monotonic() < deadline:
            time.sleep(0.5)
        self.assertEqual("finished", self.job(name)["state"])
        return last

    def test_a_finished_job_is_read_and_replayed(self) -> None:
        self.require_output("files", self.files)
        self.ok("replay", "--name", "files", "--from-batch", "0", "--to-batch", str(max(self.files.records)))

    def test_half_published_sinks_get_the_rest_once(self) -> None:
        for name in SINKS:
            with self.subTest(name):
                last, expected = self.finish(name), self.expected(name)
                self.require_output(name, expected)
                self.require_sink(name, expected, last)

    def test_an_export_goes_on_in_its_jobs_sink(self) -> None:
        restored = ["--name", "restored", "--from", str(self.scratch / "export"), "--source", SOURCE, "--sink"]
        refused = takt("submit", "--cluster", self.folder, *restored, self.new.address("heirloom"))
        self.assertEqual(1, refused.returncode)
        self.assertIn("accept=unchecked_export", refused.stderr)
        self.ok("submit", *restored, self.new.address("heirloom", accept="unchecked_export"))
        self.require_sink("heirloom", self.expected("stopped"), self.finish("restored"))

    def test_a_job_on_a_topic_answers_each_record_once(self) -> None:
        self.produce()
        log, deadline = read_log(self.consumed("input")), time.monotonic() + 180
        self.assertEqual(5 * 3000, len(log))
        while self.job("topic")["records"] < len(log) and time.monotonic() < deadline:
            time.sleep(1)
        self.ok("stop", "--name", "topic")
        places = sorted((int(row[0]), int(row[1]), int(row[2]))
                        for output in outputs.COLUMNS for row in self.rows("topic", output))
        self.assertEqual(sorted(log), sorted(place[1:] for place in places))
        expected = plain_loop((Input(*place, decode(log[place[1:]].value), None) for place in places),
                              self.job("topic"))
        self.require_sink("answers", expected, self.job("topic")["committed_batch"])


class SecondRelease(FirstRelease):
    commit = "ef2796fd"


class ThirdRelease(FirstRelease):
    commit = "721f7938"

    def test_an_export_goes_on_in_its_jobs_sink(self) -> None:
        """From this release on, an export has the facts by which its sink is checked."""
        self.ok("submit", "--name", "restored", "--from", str(self.scratch / "export"), "--source", SOURCE,
                "--sink", self.new.address("heirloom"))
        self.require_sink("heirloom", self.expected("stopped"), self.finish("restored"))


class FourthRelease(ThirdRelease):
    commit = "c9991584"


class FifthRelease(ThirdRelease):
    commit = "2b5a7ad3"
