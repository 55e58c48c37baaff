"""Drills of a job's input: where it begins, what it may delete, and what other jobs on the topic get."""

import time
from datetime import datetime, timezone

from outside.record import now_ms

from .account import Account
from .answers import judge_group
from .findings import PATIENCE_S, Findings, arrange, until
from .site import Site
from .story import Closed, View, judge_windows

OFTEN = ("--checkpoint", "2s")
CHECKPOINTS = 5
RELEASE_S = 15
TRANSACTION = {"txn_id": 1, "card": 1, "merchant": 1, "amount_cents": 900, "mcc": 5411, "country": 840, "channel": 1}


def let_it_release_input(job: Account, name: str = "") -> None:
    """A job releases input up to its older checkpoint, and tells the brokers some seconds later."""
    for _ in range(CHECKPOINTS):
        arrange(job.reaches("checkpoint_batch", job.status(name)["checkpoint_batch"] + 1, name),
                f"a further checkpoint: {job.standing(name)}")
    time.sleep(RELEASE_S)


def start_latest(site: Site, findings: Findings) -> None:
    """A job that begins at the end reads none of the topic's history, and deletes none."""
    job = Account(site, findings, "latest")
    job.feeder.burst(500)
    job.begin_at_the_end()
    job.submit(*job.source(start="latest"), *job.sink(), *OFTEN)
    with job.feeder.feeding():
        let_it_release_input(job)
    job.finish((26,))


def read_a_range(site: Site, findings: Findings) -> None:
    """A job on a range of times reads just that. Neither it nor a refit, which runs on, deletes anything."""
    job, refit = Account(site, findings, "range"), "range-refit"
    job.feeder.further_fields = TRANSACTION
    job.feeder.burst(500)
    job.begin_at_the_end()
    time.sleep(1.1)
    start = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    with job.feeder.feeding():
        time.sleep(20)
    source = job.source(start=start, end="latest")
    job.submit(*source, *OFTEN)
    job.must("submit", "refit", "--option", "iterations=2000000000", *source, *OFTEN, "--spread", "1", name=refit)
    let_it_release_input(job, refit)
    job.must("cancel", name=refit)
    job.finish((26,))


def export_latest(site: Site, findings: Findings) -> None:
    """A job with start=latest moves by an export, while its topic gets records and one more partition."""
    job, export = Account(site, findings, "moved"), site.folder / "moved.export"
    job.feeder.burst(100)
    job.begin_at_the_end()
    addresses = (*job.source(start="latest"), *job.sink(), *OFTEN)
    job.submit(*addresses)
    with job.feeder.feeding():
        job.must_move((44,), "after its submit")
    job.drain((37,))
    job.read_store()
    done = job.status()["records"]
    job.must("export", "--to", export, promises=(37,))
    site.kafka("widen", job.topic, 3)
    job.feeder.partitions = 3
    job.feeder.reconnect()
    job.feeder.burst(600)
    job.must("delete")
    job.must("submit", "--from", export, *addresses, promises=(37,))
    with job.feeder.feeding():
        let_it_release_input(job)
    job.drain((37,), done=done)
    job.read_store()
    job.judge((26, 37), View("the sink of both jobs", job.published(), (1, 17)))


def shared_group(site: Site, findings: Findings) -> None:
    """A job and its deletion leave the group that its address names as it was."""
    job = Account(site, findings, "grouped")
    topics = (job.topic, "grouped-other")
    site.create("grouped-other", 1)
    for topic in topics:
        site.kafka("commit", topic, "ours", 0)
    job.submit(*job.source(group="ours"))
    job.feeder.burst(300)
    job.finish(())
    job.must("delete")
    time.sleep(10)
    for topic in topics:
        judge_group(findings, f"the application's group in {topic}", 0, site.kafka("committed", topic, "ours"))


def start_at_a_group(site: Site, findings: Findings) -> None:
    """A job begins at an application's group, which it only reads. Its own lag shows in takt-NAME."""
    job = Account(site, findings, "beside", 1)
    job.feeder.burst(300)
    site.kafka("commit", job.topic, "theirs", 100)
    job.story.starts = {0: 100}
    job.submit(*job.source(start="group", group="theirs"))
    until(lambda: site.kafka("committed", job.topic, "takt-beside") == "300", pause_s=3)
    judge_group(findings, "takt-beside", 300, site.kafka("committed", job.topic, "takt-beside"))
    job.finish((26,))
    job.must("delete")
    time.sleep(10)
    judge_group(findings, "the application's group", 100, site.kafka("committed", job.topic, "theirs"))


def lost_cuts(site: Site, findings: Findings) -> None:
    """A backfill after a job with late records and its cuts are deleted is the same, or is refused."""
    _backfill_after_delete(Account(site, findings, "uncut"))


def no_cuts(site: Site, findings: Findings) -> None:
    """The same after a job with cuts=none."""
    _backfill_after_delete(Account(site, findings, "cutless"), cuts="none")


def _let_batches_close(job: Account) -> None:
    """Records that the producer holds until then are late."""
    def has_closed() -> bool:
        path = f"/v1/jobs/{job.name}/batches?from_batch={max(0, job.status()['committed_batch'])}"
        answer = job.site.ask_leader("GET", path)
        return answer.status == 200 and any(int(line.split(",")[3]) > due_ms for line in answer.body.splitlines()[1:])

    due_ms = now_ms() + 2000
    until(has_closed)


def _backfill_after_delete(job: Account, **options: str) -> None:
    job.feeder.settings = {"linger.ms": "200000"}
    job.submit(*job.source(**options))
    for _ in range(3):
        job.feeder.burst(300)
        job.feeder.produce([job.feeder.pay() for _ in range(100)])
        _let_batches_close(job)
    job.feeder.flush()
    live = job.finish(())
    arrange(job.status()["late"], "late records")
    job.must("delete")
    for topic in job.site.topics():
        if topic.startswith(f"takt-cuts-{job.topic}-"):
            job.site.kafka("delete", topic)
    time.sleep(5)
    again = f"{job.name}-again"
    result = job.call("submit", job.site.jar, *job.source(), name=again)
    if result.returncode:
        job.findings.require((11,), "cuts" in result.stderr, f"the refusal does not name the cuts: {result.stderr}")
        return
    job.drain((11,), again)
    other = set(job.rows(again)) - set(live)
    job.findings.require((2, 11), not other, f"the backfill was accepted, and {len(other)} of {len(live)} rows differ")


def windows(site: Site, findings: Findings) -> None:
    """Windows after a union equal a plain loop's, and no record within the lag is late."""
    job = Account(site, findings, "windows", 3)
    job.submit(*job.source(), windows="yes")
    with job.feeder.feeding():
        time.sleep(45)
        arrange(job.reaches("late_for_windows", 1), "records that are late for their windows")
    job.finish((14,))
    judge_windows(findings, job.story, {int(cells[0]): int(cells[3]) for cells in job.table("--batches")},
                  {(int(cells[1]), int(cells[2])) for cells in job.table("--output", "spans-late")},
                  [Closed._make(map(int, cells[3:])) for cells in job.table("--output", "closed")])


def purged_input(site: Site, findings: Findings) -> None:
    """A job whose unread input is deleted fails, and names it."""
    job = Account(site, findings, "purged", 1)
    _lose_input(job, [("purge", job.topic)])


def topic_made_anew(site: Site, findings: Findings) -> None:
    """So does one whose topic is made anew, and filled beyond where the job stood."""
    job = Account(site, findings, "anew", 1)
    _lose_input(job, [("delete", job.topic), ("create", job.topic, 1, len(site.brokers))])


def _lose_input(job: Account, steps: list[tuple[object, ...]]) -> None:
    job.submit(*job.source())
    job.feeder.burst(300)
    rows = job.finish(())
    job.feeder.burst(300)
    for step in steps:
        job.site.kafka(*step)
    job.feeder.reconnect()
    job.feeder.burst(900)
    job.call("resume")
    failure = job.says(PATIENCE_S, "failure")
    job.findings.require((16,), job.topic in failure, f"the lost input is not named: {job.standing()}")
    job.findings.require((10, 16), sorted(job.rows()) == rows, "the job has other rows than before its input was lost")
