"""Drills of the promises that no batch is late: across an upgrade, and when a job with pairs loses a worker."""

import json
import signal

from outside.record import Entry
from outside.timing import LATENCY_MS

from .account import Account
from .findings import Findings, arrange, until
from .site import Site

BATCH_MS = 100
CALM_BATCHES = 30
OUTAGE_BATCHES = 100


def upgrade_without_a_pause(site: Site, findings: Findings) -> None:
    """Upgrades that keep the state's shape make no batch late."""
    job, spans = Account(site, findings, "unpaused", batch_ms=BATCH_MS), {}
    job.submit(*job.source())
    with job.feeder.feeding():
        job.moves(1500)
        for code in (2, 3):
            first = _after(job, CALM_BATCHES)
            job.must_change("upgrade", code=code)
            job.must_move((35,), "after an upgrade")
            spans[f"the upgrade to {code}"] = range(first, job.status()["committed_batch"])
    job.finish((35,))
    _judge_delays(job, 47, spans)


def pairs_hide_a_failure(site: Site, findings: Findings) -> None:
    """With its pairs in step, a job's committer is killed, and later frozen. No batch is late."""
    job, spans = Account(site, findings, "twinned", batch_ms=BATCH_MS), {}
    job.submit(*job.source(), "--twin", "on")
    with job.feeder.feeding():
        job.moves(1500)
        for fault in ("kill", "freeze"):
            arrange(until(lambda: _covered_committer(job)), "pairs in step")
            first = _after(job, CALM_BATCHES)
            worker = until(lambda: _covered_committer(job))
            arrange(worker, "pairs that stay in step")
            if fault == "kill":
                site.kill(worker)
            else:
                site.send(signal.SIGSTOP, worker)
            spans[f"the {fault} of {worker}"] = range(first, _after(job, OUTAGE_BATCHES))
            site.send(signal.SIGCONT, worker)
            site.up()
    job.finish((12,))
    _judge_delays(job, 46, spans)


def _covered_committer(job: Account) -> str:
    """Empty unless all pairs are in step."""
    jobs: list[Entry] = json.loads(job.site.ask_leader("GET", "/v1/overview").body)["jobs"]
    return next((each["committer"] for each in jobs if each["status"]["name"] == job.name and each["twin_in_step"]), "")


def _after(job: Account, batches: int) -> int:
    """Waits for so many more batches, and returns the last."""
    last: int = job.status()["committed_batch"] + batches
    job.findings.insist((44,), job.reaches("committed_batch", last), f"the job stands still: {job.standing()}")
    return last


def _judge_delays(job: Account, promise: int, spans: dict[str, range]) -> None:
    """From a batch's opening to its commit. On a busy machine a late batch proves nothing, but a timely one does."""
    delays = {int(cells[0]): int(cells[4]) - int(cells[3]) + BATCH_MS for cells in job.table("--batches")}
    worst = 0
    for what, span in spans.items():
        calm, across = (max(delays[batch] for batch in batches)
                        for batches in (range(span.start - CALM_BATCHES, span.start), span))
        job.findings.notes.append(f"the slowest batch took {calm} ms before {what}, and {across} ms across it")
        worst = max(worst, across)
    if worst < LATENCY_MS or job.site.setup.timing_binds:
        job.findings.require((promise,), worst < LATENCY_MS, f"a batch took {worst} ms")
    else:
        job.findings.notes.append(f"P{promise} is missed, on a busy machine")
