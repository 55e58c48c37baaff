"""Files are damaged while the whole cluster is down."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from outside import damage
from outside.cluster import status_of
from outside.record import Entry

from .harness import TAKT, ClusterTest, takt

SEED = int(os.environ.get("SEED", random.randrange(1_000_000)))
Harm = Callable[[Path, random.Random], str]
HARMS: tuple[Harm, ...] = (damage.flip_bit, damage.remove)


class Metastore(ClusterTest):
    shape = ["--workers", "3"]

    def test_no_file_of_a_member_is_needed(self) -> None:
        """A job runs before each fault, so that the newest files hold something that must be kept."""
        draw, (source, expected) = random.Random(SEED), self.messy_files("input")
        cases = [(name, harm) for name in ("log.*", "snapshot.*", "currentEpoch", "acceptedEpoch") for harm in HARMS]
        for index, (name, harm) in enumerate(cases):
            self.run_job(f"job{index}", source)
            leader = next(node for node in self.nodes("metastore") if node["leader"])
            self.down()
            done = harm(max(Path(leader["dir"]).rglob(name), key=os.path.getmtime), draw)
            with self.subTest(done, seed=SEED):
                self.up()
                self.require_output(f"job{index}", expected)
                self.assertEqual(index + 1, len(status_of(TAKT, self.folder)["jobs"]))


class BrokerTest(ClusterTest):
    """Each case has a topic of its own, and uses its partition 0."""

    shape = ["--workers", "1", "--kafka", "3"]

    def kcat(self, mode: str, topic: str, *flags: str, values: bytes = b"") -> bytes:
        brokers = status_of(TAKT, self.folder)["kafka"]
        return subprocess.run(["kcat", mode, "-q", "-b", brokers, "-t", topic, *flags], input=values,
                              stdout=subprocess.PIPE, check=True, timeout=120).stdout

    def produce(self, topic: str, values: list[bytes]) -> None:
        self.kcat("-P", topic, "-p", "0", "-X", "enable.idempotence=true", values=b"\n".join(values))

    def require_log(self, topic: str, values: list[bytes]) -> None:
        log = self.kcat("-C", topic, "-p", "0", "-e", "-f", "%o %s\n").splitlines()
        self.assertEqual(len(values), len(log))
        self.assertTrue(log == [b"%d %s" % each for each in enumerate(values)], "the records have changed")

    def partition(self, topic: str) -> Entry:
        partitions: list[Entry] = json.loads(self.kcat("-L", topic, "-J"))["topics"][0]["partitions"]
        return next(each for each in partitions if each["partition"] == 0)


class Brokers(BrokerTest):
    def test_other_files_than_segments_cost_nothing(self) -> None:
        """The leader's are damaged after a crash of all."""
        draw, values = random.Random(SEED), [b"%d" % number for number in range(2000)]
        names = ("*.metadata", "*index", "*.snapshot", "leader-epoch-checkpoint", "*-offset-checkpoint", "quorum-state")
        for index, (name, harm) in enumerate((name, harm) for name in names for harm in HARMS):
            topic = f"topic{index}"
            self.produce(topic, values)
            disk = self.folder / f"kafka-{self.partition(topic)['leader']}"
            for node in self.nodes("kafka"):
                os.kill(node["pid"], signal.SIGKILL)
            self.down()
            done = [harm(path, draw) for path in sorted(disk.rglob(name))]
            with self.subTest(f"{harm.__name__} {name}", files=len(done), seed=SEED):
                self.up()
                self.require_log(topic, values)


class TopicIds(BrokerTest):
    def test_a_log_whose_id_one_broker_has_lost_is_kept(self) -> None:
        """Each broker in turn, since the one that stopped last leads next."""
        draw, values = random.Random(SEED), [b"%d" % number for number in range(2000)]
        for index, (harm, victim) in enumerate((harm, victim) for harm in HARMS for victim in range(3)):
            topic = f"topic{index}"
            self.produce(topic, values)
            self.down()
            done = harm(next(self.folder.glob(f"kafka-{victim}/data/*/{topic}-0/partition.metadata")), draw)
            with self.subTest(done, seed=SEED):
                self.up()
                self.require_log(topic, values)


class Segments(BrokerTest):
    def test_an_older_segment_that_one_broker_lacks_loses_no_record(self) -> None:
        """Each topic has three segments. The broker that loses one is left to become its leader again."""
        topics, values = ("oldest", "middle"), [b"x" * 100_000] * 3000
        for topic in topics:
            self.produce(topic, values)
        victims = [self.partition(topic)["replicas"][0]["id"] for topic in topics]
        self.down()
        for index, topic in enumerate(topics):
            sorted(self.folder.glob(f"kafka-{victims[index]}/data/*/{topic}-0/*.log"))[index].unlink()
        self.up()
        deadline = time.monotonic() + 75
        while time.monotonic() < deadline and victims != [self.partition(topic)["leader"] for topic in topics]:
            time.sleep(1)
        for topic in topics:
            with self.subTest(topic):
                self.require_log(topic, values)


class Loss(BrokerTest):
    def test_brokers_that_cannot_prove_their_logs_whole_stop_until_that_is_accepted(self) -> None:
        """Two disks of three are emptied. The third has every record, and cannot know it."""
        values = [b"%d" % number for number in range(2000)]
        self.produce("kept", values)
        self.down()
        for index in range(2):
            shutil.rmtree(self.folder / f"kafka-{index}" / "data")
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(takt, "cluster", "up", "--dir", self.folder, *self.shape)
            named, deadline = "", time.monotonic() + 150
            while not starting.done() or (starting.result().returncode and time.monotonic() < deadline):
                for notice in self.folder.glob("kafka-*/data/loss"):
                    named += notice.read_text()
                    notice.rename(notice.with_suffix(".accepted"))
                if starting.done():
                    starting = pool.submit(takt, "cluster", "up", "--dir", self.folder, *self.shape)
                time.sleep(1)
        self.assertIn("lacks any records from offset", named)
        self.require_log("kept", values)
