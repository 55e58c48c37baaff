"""A cluster for each test class, and input whose right output is known."""

import csv
import io
import json
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from outside.cluster import status_of
from outside.fraud import BATCH_MS, decode
from outside.outputs import Expected, Input, plain_loop
from outside.record import Entry
from outside.traffic import Traffic

ROOT = Path(__file__).resolve().parents[2]
TAKT = os.environ.get("TAKT", str(ROOT / "takt"))
RECORDS = 50


def takt(*args: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TAKT, *args], capture_output=True, encoding="utf-8", timeout=180)


def table(text: str) -> list[list[str]]:
    return list(csv.reader(io.StringIO(text)))


class ClusterTest(unittest.TestCase):
    shape = ["--workers", "4"]
    scratch: Path
    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.scratch = Path(tempfile.mkdtemp(prefix="takt forms "))
        cls.folder = cls.scratch / "cluster"
        cls.addClassCleanup(shutil.rmtree, cls.scratch)
        cls.addClassCleanup(takt, "cluster", "down", "--dir", cls.folder)
        cls.up()

    @classmethod
    def up(cls, *shape: str) -> None:
        result = takt("cluster", "up", "--dir", cls.folder, "--cores", "1", *(shape or cls.shape))
        if result.returncode:
            raise AssertionError(result.stderr)

    def down(self) -> None:
        self.assertEqual(0, takt("cluster", "down", "--dir", self.folder).returncode)

    def ok(self, verb: str, *args: str) -> str:
        result = takt(verb, "--cluster", self.folder, *args)
        self.assertEqual(0, result.returncode, result.stderr)
        return result.stdout

    def nodes(self, role: str) -> list[Entry]:
        return [node for node in status_of(TAKT, self.folder)["nodes"] if node["role"] == role]

    def job(self, name: str) -> Entry:
        jobs: list[Entry] = status_of(TAKT, self.folder)["jobs"]
        return next(job for job in jobs if job["name"] == name)

    def run_job(self, name: str, source: str, *options: str, job: str = "fraud") -> None:
        self.assertEqual("", self.ok("submit", "--name", name, job, "--source", source, "--wait", *options))

    def rows(self, name: str, output: str, *options: str) -> list[list[str]]:
        return table(self.ok("read", "--name", name, "--output", output, *options))[1:]

    def batches(self, name: str, *options: str) -> list[list[str]]:
        header, *lines = table(self.ok("read", "--name", name, "--batches", *options))
        self.assertEqual("batch,records,digest,closed_at_ms,committed_at_ms", ",".join(header))
        return lines

    def require_output(self, name: str, expected: Expected) -> None:
        due = sorted(row for rows in expected.rows["decisions"].values() for row in rows)
        self.assertEqual(due, sorted(map(",".join, self.rows(name, "decisions"))))
        self.assertEqual([[str(batch), str(expected.records[batch]), expected.digest(batch)]
                          for batch in sorted(expected.records)], [line[:3] for line in self.batches(name)])

    @classmethod
    def messy_files(cls, name: str, batch_ms: int = BATCH_MS) -> tuple[str, Expected]:
        """Returns the source's address. Partitions 0 and 2 are empty; offset 3 of partitions 1 and 3 is junk."""
        folder = cls.scratch / name
        (folder / "skipped.csv").mkdir(parents=True)
        (folder / "notes.txt").write_text("not input")
        traffic = Traffic(1, 1)
        values = {partition: [traffic.transaction(index * 10) for index in range(count)]
                  for partition, count in ((1, 700), (3, 333), (4, 50))}
        values[1][3], values[3][3] = b"\xff\xfe,1", 'caf\u00e9 "x", y'.encode()
        columns = list(reversed(json.loads(values[1][0])))
        as_csv = [",".join(["other", *columns]).encode()] + [
            ",".join(['"a,\nb"'] + [str(json.loads(value)[column]) for column in columns]).encode()
            if decode(value) else value for value in values[1]]
        (folder / "1.csv").write_bytes(b"")
        (folder / "10.csv").write_bytes(b"\xef\xbb\xbf" + b"\r\n\r\n".join(as_csv))
        (folder / "2.jsonl").write_bytes(b"\n\n")
        (folder / "Z z.jsonl").write_bytes(b"\n" + b"\n".join(values[3]))
        (folder / "a.jsonl").write_bytes(b"\r\n".join(values[4]) + b"\r\n\r\n")
        inputs = [Input(offset // RECORDS, partition, offset, decode(value), None)
                  for partition in values for offset, value in enumerate(values[partition])]
        inputs.sort(key=lambda record: record[:3])
        return f"files:{folder}?records={RECORDS}", plain_loop(inputs, {"parameters": []}, batch_ms)
