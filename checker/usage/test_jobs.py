"""Submitting and reading."""

import json
import os
import subprocess
import time

from outside.inputs import read_dump
from outside.outputs import plain_loop

from .harness import TAKT, ClusterTest, table, takt


class OnFourWorkers(ClusterTest):
    def synthetic(self, name: str, seconds: int = 3) -> str:
        path = self.scratch / f"{name}.json"
        path.write_text(json.dumps({"seed": 5, "cards": 900, "invalid_share": 0.01, "phases": [
            {"seconds": seconds, "rate": 2000}, {"seconds": 1, "rate": 0}, {"seconds": 1, "rate": 50}]}))
        return f"synthetic:{path}"

    def test_messy_files_give_the_plain_loops_output_at_any_interval_and_group(self) -> None:
        for batch_ms, group in ((1, ""), (100, "--group 1"), (5000, "--group 3"), (86_400_000, "")):
            with self.subTest(batch_ms):
                name = f"messy{batch_ms}"
                source, expected = self.messy_files(name, batch_ms)
                self.run_job(name, source, "--batch", f"{batch_ms}ms", *group.split())
                self.require_output(name, expected)
                records = {(row[1], row[2]): row[4] for row in self.rows(name, "rejects")}
                self.assertEqual(("//4sMQ==", 'caf\u00e9 "x", y'), (records["1", "3"], records["3", "3"]))

    def test_a_read_from_a_batch_is_the_end_of_a_whole_read(self) -> None:
        self.run_job("from", self.messy_files("from")[0])
        whole = self.rows("from", "decisions")
        for first in (0, 5, 13, 14, 999):
            for follow in ("", "--follow"):
                self.assertCountEqual([row for row in whole if int(row[0]) >= first],
                                      self.rows("from", "decisions", "--from-batch", str(first), *follow.split()))
        self.assertEqual(self.batches("from")[5:], self.batches("from", "--from-batch", "5", "--follow"))

    def test_a_source_without_records_finishes(self) -> None:
        (self.scratch / "none").mkdir()
        (self.scratch / "none" / "a.csv").touch()
        source = f"files:{self.scratch / 'none'}"
        self.run_job("none", source)
        self.assertEqual(("finished", []), (self.job("none")["state"], self.rows("none", "decisions", "--follow")))
        self.assertEqual(1, len(table(takt("log", "dump", source).stdout)))
        self.run_job("none-fit", source, "--iterations", "3", job="refit")
        self.assertEqual([[str(index), "0"] for index in range(3)],
                         [row[:2] for row in self.rows("none-fit", "model")])

    def test_a_dump_has_empty_fields_for_what_cannot_be_decoded(self) -> None:
        header, *rows = table(takt("log", "dump", self.messy_files("dump")[0]).stdout)
        self.assertEqual((["batch", "partition", "offset", "txn_id"], 1083), (header[:4], len(rows)))
        self.assertIn(["0", "1", "3"] + [""] * (len(header) - 3), rows)

    def test_pacing_sink_and_interval_agree_with_the_dump(self) -> None:
        source, dump = self.synthetic("paced"), self.scratch / "dump.csv"
        for batch_ms in (1, 100, 2500):
            interval = ("--batch", f"{batch_ms}ms")
            dump.write_text(takt("log", "dump", source, *interval).stdout)
            expected = plain_loop(read_dump(dump), {"parameters": []}, batch_ms)
            due = [[str(batch), str(expected.records[batch]), expected.digest(batch)]
                   for batch in range(5000 // batch_ms)]
            for name, query, sink in (("live", "", "store"), ("fast", "?paced=false", "discard")):
                with self.subTest((batch_ms, name)):
                    self.run_job(f"{name}{batch_ms}", source + query, "--sink", sink, *interval)
                    self.assertEqual(due, [line[:3] for line in self.batches(f"{name}{batch_ms}")])

    def test_a_follower_gets_each_batch_at_once_and_ends_with_the_job(self) -> None:
        self.ok("submit", "--name", "follow", "fraud", "--source", self.synthetic("follow", 15))
        command = [TAKT, "read", "--cluster", str(self.folder), "--name", "follow", "--batches", "--follow"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout
            seen = [(time.time() * 1000, line.split(",")) for line in reader.stdout][1:]
        self.assertEqual((0, 170), (reader.returncode, len(seen)))
        self.assertTrue(all(seen_ms >= int(line[3]) for seen_ms, line in seen))
        self.assertLess(seen[0][0], int(seen[-1][1][3]), "the first line came only after the last batch")

    def test_a_refit_is_the_same_to_the_last_bit_in_any_group(self) -> None:
        source = self.synthetic("fit") + "?paced=false"
        for name, group in (("fit", ""), ("fit1", "--group 1")):
            self.run_job(name, source, "--iterations", "40", "--slices", "7", *group.split(), job="refit")
        model = self.rows("fit", "model")
        self.assertEqual([str(index) for index in range(40)], [row[0] for row in model])
        self.assertEqual(model, self.rows("fit1", "model"))
        self.assertEqual(model[30:], self.rows("fit", "model", "--from-batch", "30"))
        self.assertEqual([line[:3] for line in self.batches("fit")], [line[:3] for line in self.batches("fit1")])
        self.assertEqual(39, self.job("fit")["committed_batch"])

    def test_the_committed_batch_starts_at_minus_one(self) -> None:
        self.ok("submit", "--name", "slow", "fraud", "--source", self.synthetic("slow"), "--batch", "86400000ms")
        job = self.job("slow")
        self.assertEqual(("running", -1, []), (job["state"], job["committed_batch"], self.batches("slow")))

    def test_a_list_of_addresses_names_the_cluster_too(self) -> None:
        addresses = ",".join(node["address"] for node in self.nodes("metastore"))
        result = subprocess.run([TAKT, "status", "--cluster", addresses, "--json"], capture_output=True,
                                env=os.environ | {"TAKT_KEYS": str(self.folder)}, check=True)
        self.assertGreaterEqual(json.loads(result.stdout)["epoch"], 1)

    def test_a_failure_names_its_cause_on_stderr_alone(self) -> None:
        source = self.messy_files("errors")[0]
        self.run_job("taken", source)
        submit = ["submit", "--cluster", str(self.folder), "--name"]
        read = ["read", "--cluster", str(self.folder), "--name"]
        for cause, args in (
                ("taken", [*submit, "taken", "fraud", "--source", source]),
                ("frod", [*submit, "x", "frod", "--source", source]),
                ("missing", [*submit, "x", "fraud", "--source", f"files:{self.scratch}/missing"]),
                ("missing", [*submit, "x", "fraud", "--source", f"synthetic:{self.scratch}/missing"]),
                ("pigeon", [*submit, "x", "fraud", "--source", "pigeon:post"]),
                ("pigeon", [*submit, "x", "fraud", "--source", source, "--sink", "pigeon"]),
                ("records", [*submit, "x", "fraud", "--source", source.replace("=50", "=0")]),
                ("batch", [*submit, "x", "fraud", "--source", source, "--batch", "0ms"]),
                ("batch", [*submit, "x", "fraud", "--source", source, "--batch", "86400001ms"]),
                ("group", [*submit, "x", "fraud", "--source", source, "--group", "-1"]),
                ("slices", [*submit, "x", "refit", "--source", source, "--slices", "0"]),
                ("name", [*submit, "a/b", "fraud", "--source", source]),
                ("nobody", [*read, "nobody", "--batches", "--follow"]),
                ("verdicts", [*read, "taken", "--output", "verdicts"]),
                ("-1", [*read, "taken", "--output", "decisions", "--from-batch", "-1"]),
                ("missing", ["status", "--cluster", f"{self.scratch}/missing", "--json"]),
                ("missing", ["log", "dump", f"files:{self.scratch}/missing"]),
                ("workers", ["cluster", "up", "--dir", f"{self.scratch}/missing", "--workers", "0"])):
            with self.subTest(" ".join(args)):
                result = takt(*args)
                self.assertEqual("", result.stdout)
                self.assertIn(result.returncode, (1, 2))
                self.assertIn(cause, result.stderr)
                self.assertNotIn("\tat ", result.stderr)
