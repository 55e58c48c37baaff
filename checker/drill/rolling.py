"""Drills of an upgrade one node at a time, by the manual's steps, with all that a cluster can have under way."""

import json
import signal
import subprocess
from contextlib import ExitStack
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from outside.gate.store import BUCKET
from outside.record import Entry, now_ms
from outside.recorder import Tap

from .account import Account
from .answers import judge_refusal
from .caller import Caller
from .findings import PATIENCE_S, Findings, arrange, until
from .site import Site
from .story import View, row_of

# The broker of the sink that is behind. No worker reaches it.
FAR = "k9"
BATCH_MS, BEHIND_BATCHES = 2000, 10
RESTING_BATCH_MS, RESTING_BATCHES = 100, 2000
# The longest that a job may commit nothing: what a node's crash, or a planned pause, costs on crowded cores.
STANDSTILL_MS = 30_000


class Saved(NamedTuple):
    """An export or an archive of a job, which has its first `settings`."""

    job: Account
    place: str | Path
    settings: int


class Estate:
    """What the last release runs. Each job has its own input, sink and archive.

    `main` has twins, a caller with keys and a live consumer. `behind` has twins, and cannot reach its sink.
    `resting` is stopped. `lost` is cancelled midway, and goes on from its archive.
    """

    def __init__(self, site: Site, findings: Findings, running: ExitStack) -> None:
        assert site.store
        site.store.wait_until_ready()
        self.site, self.findings, self.earlier = site, findings, site.takt
        site.hosts[FAR] = site.network.add(FAR)
        site.start(FAR, brokers=[FAR])
        arrange(not site.unready([FAR]), "a broker of its own")
        self.main, self.behind, self.lost = (Account(site, findings, name, batch_ms=BATCH_MS)
                                             for name in ("main", "behind", "lost"))
        self.resting = Account(site, findings, "resting", batch_ms=RESTING_BATCH_MS)
        self.behind.sink_cluster = replace(site.cluster, brokers=f"{site.hosts[FAR]}:9092")
        self.twinned = [self.main, self.behind]
        self.saved: dict[str, Saved] = {}
        self.copies: dict[str, Saved] = {}
        for job in (self.resting, self.lost, *self.twinned):
            job.feeder.pause_s = max(job.feeder.pause_s, job.batch_ms / 1000)
            job.submit(*job.source(), *job.sink(), "--archive", _archive(job), "--twin",
                       "on" if job in self.twinned else "off", seen="long")
            running.enter_context(job.feeder.feeding())
            if job is self.resting:
                job.moves()
                job.must("stop")
                self.stopped_ms = now_ms()
        self.main.set("model", 3)
        self.consumer = Tap(site.kafka_user("follow", self.main.sink_topic), site.folder / "main.live")
        self.caller = Caller(self.main)
        self.calls = running.enter_context(ExitStack())
        self.calls.enter_context(self.caller.calling())
        arrange(until(self.behind.published), "rows in the far sink")
        site.network.cut(FAR, site.workers)
        arrange(until(lambda: self.unpublished() >= BEHIND_BATCHES, pause_s=3), "a sink that is behind")
        self.began_ms = 0

    def unpublished(self) -> int:
        """Batches that are committed, and that the far sink does not list."""
        committed: int = self.behind.status()["committed_batch"]
        listed = self.behind.consume(f"{self.behind.sink_topic}._batches", self.behind.sink_cluster)
        return committed - max((int(json.loads(value)["batch"]) for *_, value in listed), default=-1)

    def await_twins(self) -> None:
        def in_step() -> list[Entry]:
            pages = [job.overview() for job in self.twinned]
            return pages if all(page.get("twin_in_step") for page in pages) else []

        arrange(pages := until(in_step), "twins in step")
        self.note("before the first node", pages)

    def note(self, when: str, pages: list[Entry] | None = None) -> None:
        pages, behind = pages or [job.overview() for job in self.twinned], self.unpublished()
        self.site.events.add(at_ms=now_ms(), when=when, overview=pages, unpublished=behind)
        shapes = [(page.get("twin_in_step"), page.get("status", {}).get("pairs")) for page in pages]
        self.findings.notes.append(f"{when}: the sink lacks {behind} batches; in step, and pairs: {shapes}")

    def halves(self) -> tuple[list[str], list[str]]:
        """Each has a coordinator, members and workers, in the seed's order."""
        site = self.site
        roles = [site.random.sample(nodes, len(nodes)) for nodes in (site.members, site.coordinators, site.workers)]
        first, second = ([node for nodes in roles for node in nodes[half::2]] for half in (0, 1))
        return site.random.sample(first, len(first)), site.random.sample(second, len(second))

    def replace_nodes(self, nodes: list[str], takt: str) -> None:
        """Each is killed or told to end, and started from this release. The commands stay this build's."""
        site = self.site
        for node in nodes:
            if site.random.random() < 0.5:
                site.send(signal.SIGTERM, node)
                until(lambda: not site.runs(node), 70, 0.2)
            site.kill(node)
            site.takt = takt
            site.start(node, brokers=[FAR] if node == FAR else None)
            site.takt = site.setup.takt
            unready = site.unready([FAR, *site.nodes])
            self.findings.insist((55,), not unready, f"after {node} restarted, {unready} are not ready")
            for job in self.twinned:
                job.must_move((55,), f"after {node} was replaced")

    def save(self, when: str) -> None:
        """The last release's command exports `main`, and its archive is copied as it is now."""
        job, site, takt, settings = self.main, self.site, self.site.takt, len(self.main.story.settings)
        export, replica, site.takt = site.folder / f"{when}-export", f"{when}-archive", self.earlier
        job.must("export", "--to", export, promises=(37, 55))
        site.takt = takt
        assert site.store
        objects = site.store.objects(job.name)
        # The second round has all that the first one's description names.
        for key, data in (site.store.objects(job.name) | objects).items():
            arrange(site.store.put(replica + key.removeprefix(job.name), data), f"a copy of {key}")
        self.saved |= {export.name: Saved(job, export, settings),
                       replica: Saved(job, f"s3://{BUCKET}/{replica}", settings)}

    def copy(self, name: str, saved: Saved) -> None:
        job = saved.job
        said = job.call("submit", "--from", saved.place, *job.source(), "--sink", "store", *job.option_words(),
                        name=name)
        if self.findings.require((54,), not said.returncode, f"{saved.place} gives no job: {said.stderr[-500:]}"):
            self.copies[name] = saved

    def restore_lost_job(self) -> None:
        job = self.lost
        job.must("submit", "--from", _archive(job), *job.source(), *job.sink(), *job.option_words(), name="restored",
                 promises=(54, 72))

    def judge_refusals(self) -> None:
        site, worker = self.site, "w9"
        read = subprocess.run(replace(site.cluster, takt=self.earlier).reader("main", "totals"), capture_output=True,
                              text=True, timeout=PATIENCE_S)
        judge_refusal(self.findings, "the last release's reader", not read.returncode, read.stderr)
        site.hosts[worker], site.takt = site.network.add(worker), self.earlier
        site.start(worker)
        site.takt = site.setup.takt
        named = until(lambda: f"{worker} cannot join: it runs an earlier release" in str(site.cluster.events()))
        self.findings.require((55,), named and not site.healthy(worker),
                              f"the last release's worker is not refused by name: {site.log(worker)[-300:]}")
        site.kill(worker)

    def set_models(self, value: int) -> None:
        for job in self.twinned:
            job.set("model", value)

    def wake_resting_job(self) -> None:
        """A copy first takes its archive as the last release left it."""
        job = self.resting
        self.copy("from-resting", Saved(job, _archive(job), 0))
        until(lambda: now_ms() - self.stopped_ms > RESTING_BATCHES * RESTING_BATCH_MS, 300)
        behind, resumed_ms = (now_ms() - self.stopped_ms) // RESTING_BATCH_MS, now_ms()
        goal = job.status()["committed_batch"] + behind
        job.must("resume", promises=(34, 54))
        self.findings.insist((34, 54), job.reaches("committed_batch", goal), f"no catch-up: {job.standing()}")
        self.findings.notes.append(f"{job.name} ran the {behind:,} batches of its rest in {now_ms() - resumed_ms} ms")
        if self.site.takt != self.earlier:
            self.findings.insist((54,), job.reaches("revision", 1, seconds=180), f"no own upgrade: {job.standing()}")
        job.set("model", 9)
        job.must_move((34, 54), "after its rest")
        self.judge_standstill(job, resumed_ms)

    def judge_standstill(self, job: Account, since_ms: int) -> None:
        until_ms = now_ms()
        commits = [int(cells[4]) for cells in job.table("--batches")]
        times = [since_ms, *(at_ms for at_ms in commits if since_ms < at_ms < until_ms), until_ms]
        longest, at_ms = max((after - before, before) for before, after in pairwise(times))
        self.findings.notes.append(f"{job.name} committed nothing for {longest} ms at most, from {at_ms}")
        self.findings.require((55,), longest < STANDSTILL_MS, self.findings.notes[-1])

    def judge(self) -> None:
        """The clients have ended."""
        for name, saved in self.saved.items():
            self.copy(name, saved)
        job, name = self.lost, "restored"
        job.read_store()
        self._drain(job, name)
        job.read_store(name, "--from-batch", str(job.status()["committed_batch"] + 1))
        job.judge((54, 72), View("the sink", job.published(), (1, 17)),
                  View(name, job.rows(name), (72,), job.status(name)["first_batch"]))
        for job in (self.resting, self.behind, self.main):
            job.drain((55,))
            job.read_store()
            views = [View("the sink", job.published(), (1, 17))]
            for name, saved in self.copies.items():
                if saved.job is job:
                    self._drain(job, name)
                    rows, first = job.rows(name), job.status(name)["first_batch"]
                    self.findings.require((54,), rows, f"{name} has no rows")
                    views.append(View(name, rows, (37, 54), first, saved.settings))
            if job is self.main:
                until(lambda: len(self.consumer.path.read_text().splitlines()) >= len(views[0].rows), 60)
                self.consumer.end(2)
                views.append(View("a live consumer", [row_of(json.loads(line.split(" ", 3)[3])) for line in
                                                      self.consumer.path.read_text().splitlines()], (1, 10, 17)))
            due = job.judge((55,), *views)
        self.caller.judge(due)

    def _drain(self, job: Account, name: str) -> None:
        """For a job that began in the middle of the input."""
        first, view = job.status(name)["first_batch"], job.story.views[0]
        job.drain((54,), name, sum(row[0] < first for row in view.rows + job.story.rejects))


def one_node_at_a_time(site: Site, findings: Findings) -> None:
    """Each node in turn gets this build, under twins, keys, archives and a sink that is behind. Old copies go on."""
    with ExitStack() as running:
        estate = Estate(site, findings, running)
        first, second = estate.halves()
        _to_the_middle(estate, first)
        estate.replace_nodes(second, site.setup.takt)
        estate.caller.stage = "after"
        for job in estate.twinned:
            findings.require((46, 55), until(job.has_pairs), f"{job.name} has no pairs: {job.status()}")
        estate.note("after")
        estate.judge_refusals()
        _to_the_end(estate)
    estate.judge()


def going_back(site: Site, findings: Findings) -> None:
    """The same cluster gets this build on all nodes but a worker. Then each in turn goes back to the last release."""
    with ExitStack() as running:
        estate = Estate(site, findings, running)
        first, second = estate.halves()
        second.remove(next(node for node in second if node in site.workers))
        _to_the_middle(estate, first)
        estate.replace_nodes(second, site.setup.takt)
        estate.set_models(6)
        estate.replace_nodes([FAR, *site.brokers, *first, *second][::-1], estate.earlier)
        site.takt, estate.caller.stage = estate.earlier, "after"
        for job in estate.twinned:
            findings.require((55,), until(job.has_second_copy), f"{job.name} has no twin: {job.status()}")
        estate.note("after")
        _to_the_end(estate)
    estate.judge()


def _to_the_middle(estate: Estate, nodes: list[str]) -> None:
    site = estate.site
    estate.save("early")
    site.takt, estate.caller.stage = site.setup.takt, "meanwhile"
    status = site.call("status")
    estate.findings.insist((39, 55), not status.returncode and "tolerant" not in status.stdout,
                           f"this build's status of the last release: {status.stdout} {status.stderr}")
    estate.main.set("model", 4, "", "--no-try")
    estate.await_twins()
    estate.began_ms = now_ms()
    estate.replace_nodes([FAR, *site.brokers], site.setup.takt)
    until(lambda: all(job.has_second_copy() for job in estate.twinned), 30)  # A worker may be left out for longer.
    estate.note("after the brokers")
    estate.replace_nodes(nodes, site.setup.takt)
    estate.note("midway")
    estate.set_models(5)
    estate.save("midway")
    estate.lost.must("cancel", promises=(36,))
    estate.copy("copied-midway", estate.saved["early-archive"])


def _to_the_end(estate: Estate) -> None:
    estate.restore_lost_job()
    estate.set_models(7)
    for job in estate.twinned:
        estate.judge_standstill(job, estate.began_ms)
    estate.note("when the sink returns")
    healed_ms = now_ms()
    estate.site.network.heal()
    estate.findings.require((20, 55), until(lambda: estate.unpublished() < BEHIND_BATCHES, pause_s=3),
                            f"the sink stays behind: {estate.behind.standing()}")
    estate.findings.notes.append(f"the sink caught up in {now_ms() - healed_ms} ms")
    estate.wake_resting_job()
    estate.judge_standstill(estate.behind, healed_ms)
    estate.note("at the end")
    estate.calls.close()
    for stage in ("before", "meanwhile"):
        estate.caller.repeat_all_from(stage)


def _archive(job: Account) -> str:
    return f"s3://{BUCKET}/{job.name}"
