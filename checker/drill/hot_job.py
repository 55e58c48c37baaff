"""One job of HotJob.java with pairs, at 130,000 records a second, of which most are one merchant's."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from typing import Iterator

from outside import jars, outputs
from outside.record import Entry, lines, now_ms
from outside.recorder import Tap
from outside.timing import LATENCY_MS
from outside.verdict import Verdict

from .findings import PATIENCE_S, Findings, arrange, until
from .site import HERE, Site

PLACES = 3
BATCH_MS = 100
OUTPUTS = ("sales", "folds")


class Hot:
    """Both outputs are followed in the store, and one in Kafka too. Some records throw while `outage` exists."""

    def __init__(self, site: Site, findings: Findings, name: str, scan: str = "last") -> None:
        self.site, self.findings, self.name, self.scan = site, findings, name, scan
        self.witnesses, self.outage = site.folder / f"{name}-witnesses", site.folder / f"{name}-outage"
        self.faults: list[tuple[str, int, int]] = []
        self.bonus_batch = 2**62
        self.log = "synthetic:" + json.dumps({
            "seed": site.setup.seed, "partitions": 128, "cards": 2_000_000, "merchants": 20_000, "merchant_zipf": 0,
            "invalid_share": 0, "phases": [{"seconds": 3600, "rate": 130_000, "hot_merchant_share": 0.8}]})
        self.witnesses.mkdir()
        if not (jar := site.folder / "hot.jar").exists():
            jars.build(site.takt, jar, HERE / "HotJob.java", {})
        self.code = [str(jar), f"--option=witnesses={self.witnesses}", f"--option=outage={self.outage}",
                     f"--option=scan={scan}"]
        self.taps: dict[str, Tap] = {}

    def submit(self) -> None:
        self.must("submit", *self.code, "--source", self.log, "--sink", f"folds={self.site.cluster.address(self.name)}",
                  "--twin", "on", "--spread", str(2 * PLACES))
        self.follow()

    def submit_and_split(self) -> None:
        """A first attempt splits keys only from twice the rate, and a new value begins another."""
        self.submit()
        self.must_move("at its start")
        self.bonus_batch = int(self.must("set", "bonus", "1", "--no-try"))

    def follow(self) -> None:
        """A stop or a cancel ends the followers."""
        for tap in self.taps.values():
            tap.end(0)
        self.taps = {output: Tap([*self.site.cluster.reader(self.name, output), "--follow"],
                                 self.site.folder / f"{self.name}.{output}") for output in OUTPUTS}

    def must(self, verb: str, *args: str) -> str:
        result = self.site.call(verb, "--name", self.name, *args)
        self.findings.insist((41,), not result.returncode, f"{verb} {self.name} failed: {result.stderr[-500:]}")
        return result.stdout

    def status(self) -> Entry:
        return until(lambda: self.site.job(self.name))

    def pairs(self) -> list[list[str]]:
        """Empty unless every place has two members in step."""
        job = self.site.job(self.name)
        return [*job["pairs"]] if (job.get("protection") or {}).get("state") == "protected" else []

    def must_move(self, when: str) -> None:
        goal = self.status()["committed_batch"] + 30
        moves = until(lambda: bool(self.site.job(self.name).get("committed_batch", -1) > goal), pause_s=0.3)
        self.findings.insist((44,), moves, f"{self.name} stands still {when}: {self._standing()}")

    @contextmanager
    def fault(self, what: str) -> Iterator[list[list[str]]]:
        """It strikes a split key. The job must go on with the workers that are left, before all is mended."""
        self.findings.insist((41,), until(self.pairs), f"no pairs before {what}: {self._standing()}")
        arrange(until(self._is_split, 30, 0), f"a split key before {what}")
        pairs, at_ms = until(self.pairs), now_ms()
        arrange(len(pairs) > 1, f"several places before {what}: {pairs}")
        yield pairs
        self.must_move(f"after {what}")
        self.faults.append((what, at_ms, now_ms()))
        self.mend()

    def mend(self) -> None:
        self.site.network.heal()
        self.site.send(signal.SIGCONT, *self.site.nodes)
        self.site.up()

    def finish(self, *promises: int) -> None:
        """Stops the job, and holds its readers, its sink and its sums against the loop."""
        self.must("stop")
        job, verdict = self.status(), Verdict()
        due, records = self._plain_loop(job["committed_batch"])
        for output, tap in self.taps.items():
            self.findings.require((29,), not tap.end(PATIENCE_S), f"the follower of {self.name}'s {output} failed")
            outputs.judge_rows(verdict, f"the follower of {output}", [*map(bytes.decode, lines(tap.path))][1:],
                               due[output])
            outputs.judge_rows(verdict, f"a new reader of {output}", self._read("--output", output), due[output])
        outputs.judge_rows(verdict, "rejects", (",".join(row.split(",")[:3])
                                                for row in self._read("--output", "rejects")), due["rejects"])
        outputs.judge_rows(verdict, "the sink", self.published(), due["folds"])
        for heading, broken in ((1, (1, 2, 12, 46)), (2, (3,))):
            self.findings.require((*broken, *promises), not verdict.breaches[heading],
                                  f"{self.name}: {'; '.join(verdict.notes[heading])}")
        counted, sums = (job["records"], job["rejects"]), (records, sum(map(len, due["rejects"].values())))
        self.findings.require((39, *promises), counted == sums, f"{self.name} counts {counted}, and the loop {sums}")
        self.findings.notes.append(f"{self.name}: {records:,} records")
        self._note_delays()

    def published(self) -> list[str]:
        sink = subprocess.run(self.site.cluster.consumer(self.name, "-e"), capture_output=True, check=True).stdout
        return [",".join(map(str, json.loads(line.split(b" ", 3)[3]).values())) for line in sink.splitlines()]

    def _read(self, *args: str) -> list[str]:
        return self.must("read", *args).splitlines()[1:]

    def _standing(self) -> str:
        return str({key: self.status().get(key) for key in ("state", "failure", "waiting_for", "protection", "pairs")})

    def _is_split(self) -> bool:
        """More processes than one pair scan the hot key."""
        for witness in self.witnesses.iterdir():
            witness.unlink()
        time.sleep(1)
        return len([*self.witnesses.iterdir()]) > 2

    def _plain_loop(self, last_batch: int) -> tuple[dict[str, dict[int, list[str]]], int]:
        due: dict[str, dict[int, list[str]]] = {output: {} for output in (*OUTPUTS, "rejects")}
        with subprocess.Popen([self.site.takt, "log", "dump", self.log], stdout=subprocess.PIPE,
                              env=os.environ | {"TAKT_JAVA_OPTS": ""}) as dump:
            *rows, records = subprocess.run(
                ["java", "-Xmx1g", HERE / "HotLoop.java", str(last_batch), self.scan, str(self.bonus_batch)],
                stdin=dump.stdout, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
            dump.kill()
        for output, row in map(str.split, rows):
            due[output].setdefault(outputs.batch_of(row), []).append(row)
        return due, int(records)

    def _note_delays(self) -> None:
        batches = [outputs.parse_batch(row.encode()) for row in (self._read("--batches") if self.faults else [])]
        for what, at_ms, until_ms in self.faults:
            late_ms = [batch.committed_at_ms - at_ms for batch in batches if at_ms <= batch.closed_at_ms < until_ms
                       and batch.committed_at_ms - batch.closed_at_ms + BATCH_MS >= LATENCY_MS]
            self.findings.notes.append(f"commits were late for {max(late_ms, default=0)} ms after {what}")
