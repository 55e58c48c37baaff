"""Drills of going from one release to the next."""

import signal
import subprocess
import time
import zlib
from dataclasses import replace

from .account import Account
from .answers import judge_refusal
from .disks import HEADER
from .findings import PATIENCE_S, Findings, arrange, until
from .site import Site
from .story import View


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


def one_node_at_a_time(site: Site, findings: Findings) -> None:
    """Under load, each node in turn goes from the last release to this build, as far as the others let it."""
    job = Account(site, findings, "rolling")
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        job.moves()
        earlier, site.takt = site.takt, site.setup.takt
        site.kill("w0")
        site.start("w0")
        if not until(lambda: site.healthy("w0"), 45):
            judge_refusal(findings, "a worker", False, site.log("w0"))
            findings.known((55,), "the two releases share no protocol, so all nodes must stop at once")
            job.must_move((55,), "beside a node that is refused")
            site.kill(*site.nodes)
            site.up()
            read = subprocess.run(replace(site.cluster, takt=earlier).reader(job.name, "totals"), capture_output=True,
                                  text=True, timeout=PATIENCE_S)
            judge_refusal(findings, "the last release's reader", not read.returncode, read.stderr)
        for node in site.random.sample(site.nodes, len(site.nodes)):
            site.kill(node)
            findings.insist((55,), not (unready := site.revive()), f"after {node} restarted, {unready} are not ready")
        job.must_move((55,), "after all nodes were restarted")
    job.finish((55,))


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
