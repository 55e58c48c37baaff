"""Drills of a job with pairs whose hot key is split, at 120,000 records a second."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from typing import Iterator

from outside import jars, outputs
from outside.record import lines, now_ms
from outside.recorder import Tap
from outside.timing import LATENCY_MS
from outside.verdict import Verdict

from .findings import PATIENCE_S, Findings, arrange, until
from .site import HERE, Site

PLACES = 3
BATCH_MS = 100
OUTPUTS = ("sales", "folds")
STUTTER_S = 12


def split_key_loses_pairs(site: Site, findings: Findings) -> None:
    """Each pair is lost in turn, so the hot key's owner is. Then two go at once, and one during a rebuild."""
    job = Hot(site, findings, "hot-pairs")
    for place in range(PLACES):
        with job.fault(f"the death of pair {place}") as pairs:
            site.kill(*pairs[place])
            site.empty(pairs[place][0])
    with job.fault("the death of a pair and the leader") as pairs:
        site.kill(*site.random.choice(pairs), site.leader())
    with job.fault("the death of two pairs") as pairs:
        site.kill(*(member for pair in site.random.sample(pairs, 2) for member in pair))
    with job.fault("the death of a pair, and of another soon after") as pairs:
        for pair in site.random.sample(pairs, 2):
            site.kill(*pair)
            time.sleep(site.random.uniform(0.2, 1.5))
    with job.fault("the freeze of a pair") as pairs:
        site.send(signal.SIGSTOP, *site.random.choice(pairs))
    with job.fault("the cut of a pair from the rest") as pairs:
        for member in (pair := site.random.choice(pairs)):
            site.network.cut(member, [node for node in site.nodes if node not in pair])
    job.finish()


def split_key_changes_members(site: Site, findings: Findings) -> None:
    """Spares replace members that die, freeze, stutter or go deaf. Partners die before, in and after the join."""
    job = Hot(site, findings, "hot-members")
    with job.fault("the death of a member of each pair") as pairs:
        site.kill(*(site.random.choice(pair) for pair in pairs))
    for place, pause_s in enumerate(site.random.sample((0.3, 1.5, 5), PLACES)):
        with job.fault(f"the death of a member, and of its partner {pause_s} s later") as pairs:
            first, second = site.random.sample(pairs[place], 2)
            site.kill(first)
            time.sleep(pause_s)
            site.kill(second)
    with job.fault("the freeze of a member, which wakes as its partner dies") as pairs:
        first, second = site.random.sample(site.random.choice(pairs), 2)
        site.send(signal.SIGSTOP, first)
        time.sleep(site.random.uniform(2, 7))
        site.kill(second)
        site.send(signal.SIGCONT, first)
    with job.fault("the stutter of a member, and the death of its partner") as pairs:
        first, second = site.random.sample(site.random.choice(pairs), 2)
        for sign, pause_s in [(signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.1)] * 2 * STUTTER_S:
            site.send(sign, first)
            time.sleep(pause_s)
        site.kill(second)
    with job.fault("the deafness of a member, and the death of another pair") as pairs:
        deaf, dead = site.random.sample(pairs, 2)
        for node in set(site.nodes) - {deaf[0]}:
            site.network.mute(node, deaf[0])
        time.sleep(site.random.uniform(0, 3))
        site.kill(*dead)
    with job.fault("the death of a member, and of another pair after the join") as pairs:
        joined, dead = site.random.sample(pairs, 2)
        site.kill(joined[0])
        time.sleep(1)
        until(job.pairs, pause_s=0.2)
        site.kill(*dead)
    job.finish()


class Hot:
    """One job of HotJob.java. Both outputs are followed in the store, and one goes to Kafka too."""

    def __init__(self, site: Site, findings: Findings, name: str) -> None:
        self.site, self.findings, self.name = site, findings, name
        self.witnesses, jar = site.folder / f"{name}-witnesses", site.folder / "hot.jar"
        self.faults: list[tuple[str, int, int]] = []
        self.log = "synthetic:" + json.dumps({
            "seed": site.setup.seed, "partitions": 16, "cards": 2_000_000, "merchants": 20_000, "merchant_zipf": 0,
            "invalid_share": 0, "phases": [{"seconds": 3600, "rate": 120_000, "hot_merchant_share": 0.8}]})
        self.witnesses.mkdir()
        jars.build(site.takt, jar, HERE / "HotJob.java", {})
        self._must("submit", str(jar), "--source", self.log, "--sink", f"folds={site.cluster.address(name)}",
                   "--option", f"witnesses={self.witnesses}", "--twin", "on", "--spread", str(PLACES))
        self.taps = {output: Tap([*site.cluster.reader(name, output), "--follow"], site.folder / f"{name}.{output}")
                     for output in OUTPUTS}

    def pairs(self) -> list[list[str]]:
        """Empty unless every place has two members in step."""
        job = self.site.job(self.name)
        return [*job["pairs"]] if (job.get("protection") or {}).get("state") == "protected" else []

    @contextmanager
    def fault(self, what: str) -> Iterator[list[list[str]]]:
        """It strikes a split key. The job must go on with the workers that are left, before all is mended."""
        self.findings.insist((41,), until(self.pairs), f"no pairs before {what}: {self.site.job(self.name)}")
        arrange(until(self._is_split, 30, 0), f"a split key before {what}")
        pairs, at_ms = until(self.pairs), now_ms()
        arrange(len(pairs) == PLACES, f"{PLACES} places: {pairs}")
        yield pairs
        goal = self._committed() + 30
        self.findings.insist((44,), until(lambda: self._committed() > goal),
                             f"the job stands still after {what}: {self.site.job(self.name)}")
        self.site.network.heal()
        self.site.send(signal.SIGCONT, *self.site.workers)
        self.site.up()
        self.faults.append((what, at_ms, now_ms()))

    def finish(self) -> None:
        self.findings.require((41,), until(self.pairs), f"no pairs in the end: {self.site.job(self.name)}")
        self._must("stop")
        due, verdict = self._plain_loop(self._committed()), Verdict()
        for output, tap in self.taps.items():
            self.findings.require((29,), not tap.end(PATIENCE_S), f"the follower of {output} failed")
            outputs.judge_rows(verdict, f"the follower of {output}", [*map(bytes.decode, lines(tap.path))][1:],
                               due[output])
            outputs.judge_rows(verdict, f"a new reader of {output}",
                               self._must("read", "--output", output).splitlines()[1:], due[output])
        sink = subprocess.run(self.site.cluster.consumer(self.name, "-e"), capture_output=True, check=True).stdout
        outputs.judge_rows(verdict, "the sink", (",".join(map(str, json.loads(line.split(b" ", 3)[3]).values()))
                                                 for line in sink.splitlines()), due["folds"])
        for heading, promises in ((1, (1, 2, 12, 46)), (2, (3,))):
            self.findings.require(promises, not verdict.breaches[heading], "; ".join(verdict.notes[heading]))
        self.findings.notes.append(f"{self.name}: {sum(map(len, due['folds'].values())):,} rows in each output")
        self._note_delays()

    def _must(self, verb: str, *args: str) -> str:
        result = self.site.call(verb, "--name", self.name, *args)
        self.findings.insist((41,), not result.returncode, f"{verb} failed: {result.stderr[-500:]}")
        return result.stdout

    def _committed(self) -> int:
        batch: int = until(lambda: self.site.job(self.name))["committed_batch"]
        return batch

    def _is_split(self) -> bool:
        """More processes than one pair scan the hot key."""
        for witness in self.witnesses.iterdir():
            witness.unlink()
        time.sleep(1)
        return len([*self.witnesses.iterdir()]) > 2

    def _plain_loop(self, last_batch: int) -> dict[str, dict[int, list[str]]]:
        due: dict[str, dict[int, list[str]]] = {output: {} for output in OUTPUTS}
        with subprocess.Popen([self.site.takt, "log", "dump", self.log], stdout=subprocess.PIPE,
                              env=os.environ | {"TAKT_JAVA_OPTS": ""}) as dump:
            printed = subprocess.run(["java", "-Xmx1g", HERE / "HotLoop.java", str(last_batch)], stdin=dump.stdout,
                                     stdout=subprocess.PIPE, text=True, check=True).stdout
            dump.kill()
        for output, row in map(str.split, printed.splitlines()):
            due[output].setdefault(outputs.batch_of(row), []).append(row)
        return due

    def _note_delays(self) -> None:
        batches = [*map(outputs.parse_batch, self._must("read", "--batches").encode().splitlines()[1:])]
        for what, at_ms, until_ms in self.faults:
            late_ms = [batch.committed_at_ms - at_ms for batch in batches if at_ms <= batch.closed_at_ms < until_ms
                       and batch.committed_at_ms - batch.closed_at_ms + BATCH_MS >= LATENCY_MS]
            self.findings.notes.append(f"commits were late for {max(late_ms, default=0)} ms after {what}")
