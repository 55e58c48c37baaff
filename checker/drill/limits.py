"""Drills of bad code, full disks and crowds. Each has a sound job beside it, which must go on and end exact."""

import os
import resource
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from .account import Account
from .findings import PATIENCE_S, Findings, arrange, until
from .site import Site

TRAP_CENTS = 666_666
SMALL_DISK = "size=600m"
LONG_POLLS = 300
SILENT_CONNECTIONS = 2000


def code_that_hangs(site: Site, findings: Findings) -> None:
    """One record never returns."""
    _trap(site, findings, "hang")


def code_that_hoards(site: Site, findings: Findings) -> None:
    """One record takes all memory."""
    _trap(site, findings, "hoard")


def code_that_exits(site: Site, findings: Findings) -> None:
    """One record calls System.exit."""
    _trap(site, findings, "exit")


def _trap(site: Site, findings: Findings, trap: str) -> None:
    """The job says what is wrong, and goes on exact once its code is mended."""
    sound, job = Account(site, findings, f"beside-{trap}"), Account(site, findings, trap)
    sound.submit(*sound.source())
    job.submit(*job.source(), trap=trap)
    with sound.feeder.feeding():
        job.feeder.burst(300)
        arrange(job.reaches("records", 300), "the first records")
        job.feeder.produce([job.feeder.pay()._replace(cents=TRAP_CENTS)])
        job.feeder.burst(300)
        findings.require((48, 49), job.says(60, "failure", "waiting_for"),
                         f"the job does not say what is wrong: {job.standing()}")
        time.sleep(10)
        sound.must_move((49,), f"beside code that would {trap}")
        findings.insist((49,), until(lambda: all(map(site.runs, site.nodes)), 30),
                        f"{[node for node in site.nodes if not site.runs(node)]} have ended")
        job.call("cancel")
        job.must("upgrade", site.jar, "--drop", "trap", promises=(49,))
        job.must("resume", promises=(49,))
    job.finish((49,))
    sound.finish((49,))


def random_code(site: Site, findings: Findings) -> None:
    """Code that is not deterministic fails its job at the next replay, and changes no row that was read."""
    job = Account(site, findings, "random")
    job.submit(*job.source(), "--checkpoint", "10m", trap="random")
    with job.feeder.feeding():
        until(lambda: job.status().get("records", 0) > 500 or job.status().get("failure"))
        seen = job.rows()
        site.kill(*site.workers)
        site.up()
        failure = job.says(PATIENCE_S, "failure")
    findings.require((16,), "determin" in failure, f"the code is not named as the cause: {job.standing()}")
    findings.require((10, 16), sorted(job.rows()[:len(seen)]) == sorted(seen), "rows that were read have changed")
    job.call("cancel")


def full_disks(site: Site, findings: Findings) -> None:
    """Every worker's disk fills up. The job pauses, says why, and goes on by itself once there is room."""
    site.kill(*site.workers)
    for disk in map(site.disk, site.workers):
        held = disk.rename(disk.with_suffix(".held"))
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", SMALL_DISK, "small", disk], check=True)
        shutil.copytree(held, disk, dirs_exist_ok=True)
    site.up()
    job = Account(site, findings, "cramped")
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        job.must_move((44,), "after its submit")
        for disk in map(site.disk, site.workers):
            used = shutil.disk_usage(disk).used
            subprocess.run(["mount", "-o", f"remount,size={used + (1 << 20)}", disk], check=True)
            with suppress(OSError), (disk / "filler").open("wb", buffering=0) as filler:
                while filler.write(os.urandom(4096)):
                    pass
        findings.require((48, 49), until(lambda: "disk" in (job.status().get("waiting_for") or ""), 60),
                         f"the job does not name a disk: {job.standing()}")
        time.sleep(10)
        for disk in map(site.disk, site.workers):
            subprocess.run(["mount", "-o", f"remount,{SMALL_DISK}", disk], check=True)
        job.must_move((49,), "though there is room again")
    job.finish((49,))


def crowds(site: Site, findings: Findings) -> None:
    """Long polls, and connections that never finish their request, hold up no job, change or health check."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    job = Account(site, findings, "crowded")
    job.submit(*job.source(), bonus="yes")
    leader = site.leader()
    poll = f"/v1/jobs/{job.name}/batches?from_batch=9000000&wait_ms=40000"
    with job.feeder.feeding(), ThreadPoolExecutor(LONG_POLLS) as pool, ExitStack() as silent:
        for _ in range(LONG_POLLS):
            pool.submit(site.ask, leader, "GET", poll, None, None, 90)
            time.sleep(0.03)
        for node, port, count in [(leader, 7411, SILENT_CONNECTIONS), *((node, 7430, 20) for node in site.workers)]:
            for _ in range(count):
                with suppress(OSError):
                    silent.enter_context(socket.create_connection((site.hosts[node], port), 2)).send(b"\x16")
        for path in ("/health", "/v1/status", f"/v1/jobs/{job.name}/batches"):
            answer = site.ask(leader, "GET", path)
            findings.require((50,), answer.status == 200, f"in the crowd, {path} got {answer[:2]}")
        sick = [node for node in site.workers if not site.healthy(node, "/health")]
        findings.require((50,), not sick, f"in the crowd, {sick} answer no health check")
        job.set("bonus", 5)
        job.must_move((50,), "in the crowd")
    job.finish((50,))
