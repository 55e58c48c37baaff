"""Drills of going from one release to the next."""

import json
import signal
import time
import zlib

from .account import Account
from .disks import HEADER
from .findings import Findings, arrange, until
from .site import Site
from .story import View

# Long enough for a second twin to start, and to win a batch.
TWIN_RACE_S = 15


def take_over(site: Site, findings: Findings) -> None:
    """The last release leaves an export, a half-published sink, and an upgrade and a file that no checkpoint has."""
    running, stopped = Account(site, findings, "running"), Account(site, findings, "stopped")
    export = site.folder / "earlier.export"
    running.submit(*running.source(), *running.sink(), "--checkpoint", "10m", bonus="yes")
    stopped.submit(*stopped.source(), *stopped.sink(), seen="long")
    with running.feeder.feeding(), stopped.feeder.feeding():
        stopped.set("model", 4)
        stopped.moves()
        stopped.must("stop")
        first = int(stopped.must("export", "--to", export))
        running.set("bonus", 2)
        running.must_change("upgrade", code=2, bonus="yes")
        running.set("model", 6)
        running.moves()
        site.send(signal.SIGSTOP, *site.brokers)
        time.sleep(2)
        site.kill(*site.nodes)
        site.takt = site.setup.takt
        findings.insist((54,), not (unready := site.revive()), f"on the old folders, {unready} are not ready")
        running.must_move((54,), "on this build")
        stopped.must("submit", "--from", export, *stopped.source(accept="unchecked_export"), "--sink", "store",
                     *stopped.option_words(), name="restored", promises=(54,))
        stopped.must("resume", promises=(54,))
        stopped.must_move((54,), "on this build")
    running.finish((54,))
    stopped.drain((54,))
    stopped.reaches("committed_batch", stopped.status()["committed_batch"], "restored")
    stopped.finish((54,), View("the job from the last release's export", stopped.rows("restored"), (37,), first))


def twins_under_an_old_leader(site: Site, findings: Findings) -> None:
    """An old leader still orders twins while the workers are upgraded, one half first. Pairs form at the end."""
    # Those twins' halves take seats in turn, so a new job's first twin is then on this build, and its second is not.
    workers = [each["id"] for each in json.loads(site.ask_leader("GET", "/v1/overview").body)["workers"]]
    others = [node for node in site.nodes if node not in workers]
    _replace_twins(site, findings, workers[::2], workers[1::2] + others)


def twins_under_a_new_leader(site: Site, findings: Findings) -> None:
    """This build's leader finds twins that run on the last release's workers. Pairs form once those are upgraded."""
    rest = [node for node in site.nodes if node not in site.coordinators]
    _replace_twins(site, findings, list(site.coordinators), site.random.sample(rest, len(rest)))


def _replace_twins(site: Site, findings: Findings, first: list[str], rest: list[str]) -> None:
    """One job has twins before the first nodes are upgraded, and another asks for them before the rest are."""
    early, late = Account(site, findings, "early"), Account(site, findings, "late")
    early.submit(*early.source(), *early.sink(), "--twin", "on")

    def upgrade(nodes: list[str], *jobs: Account) -> None:
        for node in nodes:
            site.kill(node)
            findings.insist((55,), not (unready := site.revive()), f"after {node} restarted, {unready} are not ready")
            for job in jobs:
                job.must_move((55,), f"after {node} was upgraded")

    with early.feeder.feeding():
        early.moves()
        arrange(until(early.has_second_copy), "a twin in step")
        site.takt = site.setup.takt
        upgrade(first, early)
        late.submit(*late.source(), *late.sink(), "--twin", "on")
        with late.feeder.feeding():
            late.moves()
            time.sleep(TWIN_RACE_S)
            upgrade(rest, early, late)
            for job in (early, late):
                findings.require((46, 55), until(job.has_pairs), f"{job.name} has no pairs: {job.status()}")
                job.must_move((55,), "with pairs")
    logs = "".join(site.log(node) for node in site.workers)
    findings.notes.append(f"{logs.count('has pairs in place of twins')} second twins were refused, and "
                          f"{logs.count('the twin that an earlier release started')} committers were overtaken")
    early.finish((55,))
    late.finish((55,))


def unknown_version(site: Site, findings: Findings) -> None:
    """A worker whose segment has a version from the future says so, and leaves the file alone."""
    job = Account(site, findings, "future")
    job.submit(*job.source(), "--spread", "all")
    job.feeder.burst(300)
    job.finish(())
    site.kill("w0")
    arrange(segments := [file for file in site.disk("w0").rglob("blocks-*.seg") if file.stat().st_size], "a segment")
    segment, written = segments[0], len(site.log("w0"))
    sound = segment.read_bytes()
    head = sound[:4] + b"\x63" + sound[5:HEADER.size - 4]
    future = head + zlib.crc32(head).to_bytes(4, "big") + sound[HEADER.size:]
    segment.write_bytes(future)
    segment.with_suffix(".idx").unlink(missing_ok=True)
    site.start("w0")
    findings.require((54,), until(lambda: "version 99" in site.log("w0")[written:], 60), "the version is not named")
    site.kill("w0")
    findings.require((54,), segment.exists() and segment.read_bytes() == future, "the file was changed")
    segment.write_bytes(sound)
    site.up()
