"""One file at a time is damaged while the whole cluster is down."""

import os
import random
import shutil
import subprocess
from pathlib import Path
from typing import Callable

from outside import damage
from outside.cluster import Cluster, status_of
from outside.inputs import Logged, read_log
from outside.traffic import Traffic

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


class Brokers(ClusterTest):
    shape = ["--workers", "1", "--kafka", "3"]

    def test_other_files_than_segments_cost_at_most_the_brokers_folder(self) -> None:
        """A broker that cannot read them may refuse to start, and then gets an empty folder."""
        draw, traffic, sent = random.Random(SEED), Traffic(SEED, 1), list[bytes]()
        names = ("*index", "*.snapshot", "leader-epoch-checkpoint", "*-offset-checkpoint", "*.metadata", "quorum-state")
        for name, harm in ((name, harm) for name in names for harm in HARMS):
            sent += self.produce([traffic.transaction(0) for _ in range(400)])
            before, disk = self.consume(), Path(draw.choice(self.nodes("kafka"))["dir"])
            self.down()
            done = [harm(path, draw) for path in sorted(disk.rglob(name))]
            with self.subTest(done[:1], seed=SEED):
                if takt("cluster", "up", "--dir", self.folder, *self.shape).returncode:
                    shutil.rmtree(disk)
                    self.up()
                self.assertEqual(before, self.consume())
                self.assertCountEqual(sent, [logged.value for logged in before.values()])

    def produce(self, values: list[bytes]) -> list[bytes]:
        subprocess.run(["kcat", "-P", "-b", status_of(TAKT, self.folder)["kafka"], "-t", "kept",
                        "-X", "enable.idempotence=true", "-X", "sticky.partitioning.linger.ms=0"],
                       input=b"\n".join(values), check=True, timeout=120)
        return values

    def consume(self) -> dict[tuple[int, int], Logged]:
        cluster = Cluster(TAKT, self.folder, status_of(TAKT, self.folder)["kafka"], [])
        with (self.scratch / "log").open("wb") as out:
            subprocess.run(cluster.consumer("kept", "-e"), stdout=out, check=True, timeout=120)
        return read_log(self.scratch / "log")
