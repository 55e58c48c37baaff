"""Moving a job to another cluster, replaying it, and retiring workers."""

import json
import random
import shutil
import time
from pathlib import Path

from outside import damage
from outside.cluster import Cluster, status_of

from .harness import TAKT, ClusterTest, table, takt

WEIGHTS = "[30000, 50000, 3000, 250000, -30000, 40000, 100000, 300, 800]"
SOURCE = "synthetic:" + json.dumps({"seed": 3, "cards": 900, "phases": [{"seconds": 20, "rate": 1000}]})


class Exports(ClusterTest):
    def export(self, name: str) -> tuple[Path, int]:
        """Of a job that was given new weights and was stopped midway."""
        self.ok("submit", "--name", name, "fraud", "--source", SOURCE)
        self.ok("set", "--name", name, "weights", WEIGHTS)
        time.sleep(1)
        self.ok("stop", "--name", name)
        first = int(self.ok("export", "--name", name, "--to", str(self.scratch / name)))
        self.assertEqual(self.job(name)["committed_batch"] + 1, first)
        return self.scratch / name, first

    def test_a_job_goes_on_in_a_cluster_of_another_size_as_it_would_have(self) -> None:
        export, first = self.export("moved")
        other = self.scratch / "other"
        self.addCleanup(takt, "cluster", "down", "--dir", other)
        takt("cluster", "up", "--dir", other, "--workers", "2", "--cores", "3")
        self.ok("resume", "--name", "moved")
        there = ("--cluster", str(other), "--name", "moved")
        self.assertEqual(0, takt("submit", *there, "--from", export, "--source", SOURCE, "--wait").returncode)
        rows = self.rows("moved", "decisions", "--from-batch", str(first), "--follow")
        self.assertTrue(rows)
        self.assertCountEqual(rows, table(takt("read", *there, "--output", "decisions").stdout)[1:])
        self.assertEqual([line[:4] for line in self.batches("moved")[first:]],
                         [line[:4] for line in table(takt("read", *there, "--batches").stdout)[1:]])
        self.assertEqual(1, takt("read", *there, "--batches", "--from-batch", str(first - 1)).returncode)

    def test_a_damaged_export_or_other_input_starts_nothing(self) -> None:
        export, _ = self.export("whole")
        submit = ("submit", "--cluster", self.folder, "--name", "restored", "--from")
        self.assertEqual(1, takt(*submit, export, "--source", SOURCE.replace("900", "901")).returncode)
        for index, (name, harm) in enumerate((name, harm) for name in ("checkpoint", "state")
                                             for harm in (damage.flip_bit, damage.remove)):
            copy = shutil.copytree(export, self.scratch / f"damaged{index}")
            with self.subTest(harm(copy / name, random.Random())):
                result = takt(*submit, copy, "--source", SOURCE)
                self.assertEqual(1, result.returncode)
                self.assertNotIn("\tat ", result.stderr)
        self.assertNotIn("restored", [job["name"] for job in status_of(TAKT, self.folder)["jobs"]])

    def test_a_replay_gives_the_rows_that_were_discarded_and_refuses_changed_input(self) -> None:
        source, expected = self.messy_files("replayed")
        self.run_job("replayed", source, "--sink", "discard")
        replay = ("--name", "replayed", "--from-batch", "2", "--to-batch", "9")
        self.assertCountEqual([row for batch in range(2, 10) for row in expected.rows["decisions"][batch]],
                              self.ok("replay", *replay, "--output", "decisions").splitlines()[1:])
        file = self.scratch / "replayed" / "a.jsonl"
        file.write_bytes(file.read_bytes().replace(b'"mcc":5', b'"mcc":6'))
        result = takt("replay", "--cluster", self.folder, *replay)
        self.assertEqual((1, []), (result.returncode, table(result.stdout)[1:]))

    def test_a_repeated_submit_starts_nothing(self) -> None:
        source, expected = self.messy_files("token")
        url, client = status_of(TAKT, self.folder)["http"], Cluster(TAKT, self.folder, "", [])
        answers = []
        for token in ("first", "first", "second"):
            body = json.dumps({"name": "token", "job": "fraud", "source": source, "token": token})
            status = client.ask(url, "POST", "/v1/jobs", body.encode()).status
            answers.append((status, self.batches("token", "--follow")))
        self.assertEqual([(status, answers[0][1]) for status in (200, 200, 400)], answers)
        self.require_output("token", expected)


class Retiring(ClusterTest):
    shape = ["--workers", "5"]

    def test_those_who_stay_hold_all_copies_and_the_last_three_cannot_leave(self) -> None:
        source, expected = self.messy_files("kept")
        self.run_job("kept", source)
        for worker in ("worker-0", "worker-1"):
            self.ok("retire", worker)
        self.assertEqual(1, takt("retire", "--cluster", self.folder, "worker-2").returncode)
        self.down()
        for index in range(4):
            shutil.rmtree(self.folder / f"worker-{index}")
        self.up()
        self.require_output("kept", expected)
