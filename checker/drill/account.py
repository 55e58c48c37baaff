"""One job of AccountJob.java with its topic, as a user steers and reads it. All of that goes into its story."""

import csv
import io
import json
import subprocess
from dataclasses import asdict
from functools import partial
from pathlib import Path

from outside.cluster import Cluster
from outside.record import Entry

from .feeder import Feeder
from .findings import PATIENCE_S, Findings, arrange, until
from .site import Site
from .story import Revision, Row, Setting, Story, View, judge, row_of

Result = subprocess.CompletedProcess[str]
# Each batch costs the brokers a round, and a scene has several jobs on few cores.
BATCH_MS = 500
UNDER_WAY = ("running", "stopping", "importing")


class Account:
    """The job, its input and its sink are named NAME, NAME-in and NAME-out."""

    def __init__(self, site: Site, findings: Findings, name: str, partitions: int = 2,
                 batch_ms: int = BATCH_MS) -> None:
        self.site, self.findings, self.name, self.story = site, findings, name, Story()
        self.topic, self.sink_topic = f"{name}-in", f"{name}-out"
        self.feeder = Feeder(site, self.topic, partitions, self.story.sent)
        self.options: dict[str, object] = {}
        self.batch_ms, self.sink_cluster = batch_ms, site.cluster
        site.create(self.topic, partitions)

    def source(self, **options: object) -> tuple[str, str]:
        return "--source", self.site.cluster.address(self.topic, **options)

    def sink(self, output: str = "") -> tuple[str, str]:
        return "--sink", f"{output}={self.sink_cluster.address(self.sink_topic)}".removeprefix("=")

    def submit(self, *args: str, **options: object) -> None:
        """The keywords are the job's options."""
        self.options = options
        self.must("submit", self.site.jar, *args, *self.option_words())
        self.story.revisions.append(self.revision(0, 0))

    def option_words(self) -> list[str]:
        return [word for name, value in self.options.items() for word in ("--option", f"{name}={value}")]

    def revision(self, from_batch: int | None, from_id: int) -> Revision:
        return Revision(int(str(self.options.get("code", 1))), str(self.options.get("seen", "no")),
                        self.options.get("bonus") == "yes", from_batch, from_id)

    def call(self, verb: str, *args: str | Path, name: str = "") -> Result:
        batch = ("--batch", f"{self.batch_ms}ms") if verb == "submit" else ()
        return self.site.call(verb, "--name", name or self.name, *args, *batch)

    def must(self, verb: str, *args: str | Path, name: str = "", promises: tuple[int, ...] = ()) -> str:
        """A command that fails breaks the promises, or without any, leaves no verdict."""
        result = self.call(verb, *args, name=name)
        if promises:
            self.findings.insist(promises, not result.returncode, f"{verb} failed: {result.stderr.strip()[-500:]}")
        arrange(not result.returncode, f"{verb} {name or self.name}: {result.stderr}")
        return result.stdout

    def status(self, name: str = "") -> Entry:
        return until(partial(self.site.job, name or self.name), 30)

    def reaches(self, key: str, goal: int, name: str = "", seconds: float = PATIENCE_S) -> bool:
        """Waits for a number in the job's status."""
        def reached() -> bool:
            number: int = self.site.job(name or self.name).get(key, -1)
            return number >= goal
        return until(reached, seconds)

    def says(self, seconds: float, *keys: str) -> str:
        """Waits for a text in the job's status."""
        def text() -> str:
            return "".join(self.site.job(self.name).get(key) or "" for key in keys)
        return until(text, seconds)

    def standing(self, name: str = "") -> str:
        job = self.status(name)
        return str({key: job.get(key) for key in ("name", "state", "records", "failure", "waiting_for")})

    def change(self, verb: str, *args: str | Path, **options: object) -> Result:
        """An upgrade, or a rollback to the code with these options. Its code must differ from the last."""
        before, job = self.options, self.status()
        self.options = options
        result = self.call(verb, *args, *([str(self.site.jar), *self.option_words()] if verb == "upgrade" else []))
        if result.returncode:
            self.options = before
        else:
            self.story.revisions.append(self.revision(job["committed_batch"] + 1 if job["state"] == "stopped" else None,
                                                      self.feeder.last_id + 1))
        due = job["revision"] + (not result.returncode)
        self.findings.insist((32, 35), self.reaches("revision", due, seconds=20) and self.status()["revision"] == due,
                             f"after {verb} ended with {result.returncode}, {result.stderr.strip()[-300:]!r},"
                             f" the revision is {self.status().get('revision')} and not {due}")
        return result

    def must_change(self, verb: str, *args: str, **options: object) -> None:
        result = self.change(verb, *args, **options)
        self.findings.insist((35,), not result.returncode, f"a sound {verb} was refused: {result.stderr[-400:]}")

    def set(self, parameter: str, value: int, suffix: str = "", *flags: str) -> int:
        """The model is a file, whose text ends with the suffix."""
        file = self.site.folder / f"{self.name}-{value}.model"
        file.write_text(f"{value}{suffix}")
        given = ("--file", str(file)) if parameter == "model" else (str(value),)
        from_batch = int(self.must("set", parameter, *given, *flags, promises=(32,)))
        self.story.settings.append(Setting(parameter, value, from_batch))
        self.findings.tried.add(33)
        return from_batch

    def overview(self) -> Entry:
        """The job as the leader's status page has it. Empty if there is no answer."""
        answer = self.site.ask_leader("GET", "/v1/overview")
        jobs = json.loads(answer.body)["jobs"] if answer.status == 200 else []
        return next((each for each in jobs if each["status"]["name"] == self.name), {})

    def has_second_copy(self) -> bool:
        """A twin that is in step, or pairs that all are."""
        return bool(self.overview().get("twin_in_step"))

    def has_pairs(self) -> bool:
        pairs = self.status().get("pairs") or []
        return bool(pairs) and all(len(pair) == 2 for pair in pairs) and self.has_second_copy()

    def moves(self, records: int = 200, name: str = "", seconds: float = PATIENCE_S) -> bool:
        """Whether the job takes so many more records."""
        return self.reaches("records", self.status(name).get("records", 0) + records, name, seconds)

    def must_move(self, promises: tuple[int, ...], when: str) -> None:
        self.findings.insist(promises, self.moves(), f"the job stands still {when}: {self.standing()}")

    def consume(self, topic: str, cluster: Cluster | None = None) -> list[tuple[int, int, str]]:
        command = (cluster or self.site.cluster).consumer(topic, "-e", "-X", "auto.offset.reset=earliest")
        lines = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S, check=True).stdout
        return [(int(partition), int(offset), value)
                for partition, offset, _, value in (line.split(" ", 3) for line in lines.splitlines())]

    def begin_at_the_end(self) -> None:
        self.story.starts = {partition: offset + 1 for partition, offset, _ in self.consume(self.topic)}

    def drain(self, promises: tuple[int, ...], name: str = "", done: int = 0) -> None:
        """Waits until the job has taken all input but the `done` records of the one before it, and stops it."""
        self.story.log = self.consume(self.topic)
        places = {sent.place for sent in self.story.sent if sent.place} | {entry[:2] for entry in self.story.log}
        due = sum(offset >= self.story.starts.get(partition, 0) for partition, offset in places) - done

        def over() -> bool:
            job = self.site.job(name or self.name)
            return bool(job) and (job["records"] >= due or job["state"] not in UNDER_WAY)

        until(over)
        job = self.status(name)
        if self.findings.require(promises or (4,), job.get("records") == due and not job.get("failure"),
                                 f"{due} records were due: {self.standing(name)}") and job["state"] in UNDER_WAY:
            self.must("stop", name=name, promises=(34, *promises))

    def table(self, *args: str, name: str = "") -> list[list[str]]:
        return list(csv.reader(io.StringIO(self.must("read", *args, name=name, promises=(10, 29)))))[1:]

    def rows(self, name: str = "", *args: str) -> list[Row]:
        return [row_of(dict(zip(Row._fields, cells))) for cells in self.table("--output", "totals", *args, name=name)]

    def rejects(self, name: str = "", *args: str) -> list[tuple[int, int, int]]:
        return [(int(cells[0]), int(cells[1]), int(cells[2]))
                for cells in self.table("--output", "rejects", *args, name=name)]

    def published(self) -> list[Row]:
        return [row_of(json.loads(value)) for _, _, value in self.consume(self.sink_topic, self.sink_cluster)]

    def read_store(self, name: str = "", *args: str) -> None:
        """Adds to the first view, so that a job may go on where another ended."""
        if not self.story.views:
            self.story.views.append(View("the store", []))
        self.story.views[0].rows.extend(self.rows(name, *args))
        self.story.rejects += self.rejects(name, *args)

    def judge(self, promises: tuple[int, ...], *views: View) -> list[Row]:
        self.story.views += views
        (self.site.folder / f"{self.name}.story").write_text(json.dumps(asdict(self.story)))
        due = judge(self.findings, self.story, promises)
        self.findings.notes.append(f"{self.name}: {len(due):,} rows in {len(self.story.views)} views")
        return due

    def finish(self, promises: tuple[int, ...], *views: View) -> list[Row]:
        """Lets the job take all input, and judges the store, the sink if it has one, and the views."""
        self.drain(promises)
        self.read_store()
        if self.sink_topic in self.site.topics():
            views = (View("the sink", self.published(), (1, 17)), *views)
        return self.judge(promises, *views)
