"""Drills of code that throws what is not about values. Its batch is held, and no sound record is rejected."""

import time

from .account import Account
from .answers import judge_hold
from .changes import compare_with_restored_job, exported, look_back
from .findings import Findings, until
from .limits import TRAP_CENTS
from .site import Site

OUTAGE_S = 20


def _held_by(job: Account, message: str) -> str:
    """Waits until the job says that its code throws this."""
    def sentence() -> str:
        said = job.says(5, "waiting_for")
        return said if f"IllegalStateException: {message}" in said else ""

    said = until(sentence, 60)
    job.findings.insist((15, 48), said, f"the job does not say that it met {message}: {job.standing()}")
    return said


def outage_in_the_code(site: Site, findings: Findings) -> None:
    """A function throws an exception of its own for every record, for a while. The job goes on by itself."""
    job, outage = Account(site, findings, "outage"), site.folder / "outage"
    job.submit(*job.source(), *job.sink(), outage=outage)
    with job.feeder.feeding():
        job.must_move((44,), "after its submit")
        outage.touch()
        _held_by(job, "an outage")
        time.sleep(OUTAGE_S)
        outage.unlink()
        job.must_move((15,), "after the outage")
    job.finish((15,))


def model_that_throws(site: Site, findings: Findings) -> None:
    """A file parameter makes a function throw, and the next one ends that."""
    job = Account(site, findings, "misshapen")
    job.submit(*job.source())
    with job.feeder.feeding():
        job.must_move((44,), "after its submit")
        job.set("model", -1)
        _held_by(job, "a bad model")
        job.set("model", 2)
        job.must_move((15, 33), "after a sound model was set")
    job.finish((15, 33))


def skipped_record(site: Site, findings: Findings) -> None:
    """One record always throws, and is skipped. An export from before it, `state` and `replay` all agree."""
    job = Account(site, findings, "skipped")
    job.submit(*job.source(), trap="throw")
    job.feeder.burst(300)
    job.reaches("records", 300)
    trap = job.feeder.pay()._replace(cents=TRAP_CENTS)
    job.feeder.produce([trap])
    job.feeder.flush()
    with job.feeder.feeding():
        waiting_for = _held_by(job, "a trap")
        place = next(sent.place for sent in job.story.sent if sent.pay == trap)
        judge_hold(findings, job.name, waiting_for, place)
        assert place
        job.must("stop", promises=(34,))
        job.must("skip", "{}:{}".format(*place), promises=(15, 32))
        job.story.skipped.append(place)
        export = exported(job, "skipped.export")
        job.must("resume", promises=(34,))
        job.must_move((15,), "after its record was skipped")
        look_back(job, compare_with_restored_job(job, *export))
