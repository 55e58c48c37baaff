"""Drills of a heavy job's dry run. Each step has a new job, which must end as if it had had none."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from .findings import Findings, arrange, until
from .hot_job import Hot
from .site import Site

DRY_RUN = 78


def commands_in_a_dry_run(site: Site, findings: Findings) -> None:
    """A dry run shows no row, key or count. A job is stopped, cancelled, upgraded or gets a value in one."""
    for verb in ("stop", "cancel"):
        with _dry_run(site, findings, verb) as job:
            _shows_nothing(job)
            _ask(job, "POST", verb)
            ended = until(lambda: job.status()["state"] in ("stopped", "cancelled"), 30)
            findings.insist((34, DRY_RUN), ended, f"after {verb} the job is {job.status()}")
            if job.status()["committed_batch"] < 0:
                findings.require((DRY_RUN,), not job.published(), f"the sink has rows after {verb}")
            job.must("resume")
            job.follow()
    with _dry_run(site, findings, "set") as job:
        _ask(job, "PUT", "parameters/bonus", b"1")
        job.bonus_batch = job.status()["parameters"][0]["from_batch"]
    with _dry_run(site, findings, "upgrade") as job:
        job.must("upgrade", *job.code)


def throw_in_a_dry_run(site: Site, findings: Findings) -> None:
    """Records throw in the dry run. The job is held by one in its turn, and goes on once the cause is gone."""
    with _dry_run(site, findings, "throw", throws=True) as job:
        held = until(lambda: "an outage" in job.status()["waiting_for"], 60)
        findings.require((15, DRY_RUN), held, f"no record holds the job: {job.status()}")
        job.outage.unlink()


def faults_in_a_dry_run(site: Site, findings: Findings) -> None:
    """The leader, one worker, half of the workers and then all die in a dry run. The leader also freezes in one."""
    with _dry_run(site, findings, "leader"):
        site.kill(site.leader())
    for name, workers in (("one", 1), ("half", len(site.workers) // 2)):
        with _dry_run(site, findings, name):
            site.kill(*site.random.sample(site.workers, workers))
    with _dry_run(site, findings, "frozen") as job:
        site.send(signal.SIGSTOP, site.leader())
        time.sleep(site.random.uniform(3, 8))
        job.mend()
    with _dry_run(site, findings, "all") as job:
        site.kill(*site.workers)
        job.mend()


@contextmanager
def _dry_run(site: Site, findings: Findings, name: str, throws: bool = False) -> Iterator[Hot]:
    """It yields while the dry run's scan is at work."""
    job = Hot(site, findings, f"dry-{name}")
    if throws:
        job.outage.touch()
    with ThreadPoolExecutor() as pool:
        submitted = pool.submit(job.submit)
        arrange(until(lambda: _says(job, "begins a dry run") and (throws or any(job.witnesses.iterdir())), 60, 0.1),
                "a dry run")
        arrange(throws or not _says(job, "ends its dry run"), "a dry run that lasts")
        yield job
        submitted.result()
    job.must_move("after its dry run")
    job.mend()
    job.finish(DRY_RUN)


def _says(job: Hot, text: str) -> bool:
    events = json.loads(job.site.ask_leader("GET", "/v1/overview").body)["events"]
    return any(event["job"] == job.name and text in event["text"] for event in events)


def _ask(job: Hot, method: str, path: str, body: bytes | None = None) -> None:
    """Over HTTP, since a command's start takes much of a round."""
    answer = job.site.ask_leader(method, f"/v1/jobs/{job.name}/{path}", body, seconds=60)
    job.findings.insist((32, DRY_RUN), answer.status == 200, f"{path} got {answer.status}: {answer.body}")


def _shows_nothing(job: Hot) -> None:
    """Only answers that came before the dry run's end count."""
    rows, key = (job.site.ask_leader("GET", f"/v1/jobs/{job.name}/{path}", seconds=0.3)
                 for path in ("outputs/sales", "state/payments?key=0"))
    status = job.status()
    if not _says(job, "ends its dry run"):
        job.findings.require((DRY_RUN,), (status["committed_batch"], status["records"], status["rejects"]) == (-1, 0, 0)
                             and len(rows.body.splitlines()) <= 1
                             and (key.status != 200 or json.loads(key.body)["value"] is None),
                             f"a dry run shows {status}, {rows} and {key}")
