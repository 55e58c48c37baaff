"""Drills of what an archive holds, of what a job takes from it, and of a mirror of its input."""

import signal
import time

from outside.gate.store import BUCKET, SECRET, Store

from .account import Account
from .answers import Submit, judge_damage, judge_flawed_mirror, judge_kept_input, judge_secrecy, judge_sound_mirror
from .findings import Findings, arrange, until
from .guards import LOGIN, PASSWORD, source_with
from .site import Site
from .story import Place, View
from .topics import CHECKPOINTS, OFTEN, let_it_release_input

OPTION = "/no/Kx4ValueOfAnOption"
# A mirror that began late, so that its offsets are lower by this much.
UNMIRRORED = 37
BURST = 600


def damaged_archive(site: Site, findings: Findings) -> None:
    """No object has a secret. With a bit flipped in each in turn, a copy is refused by name or ends exact."""
    job, store = Account(site, findings, "harmed"), _store(site)
    source = source_with(job, "harmed", f'{LOGIN}"{PASSWORD}";')
    job.submit(*source, "--archive", _archive(job), outage=OPTION)
    job.set("model", 7)
    job.feeder.burst(2000)
    first, done = _stop_in_the_archive(job)
    objects = store.objects(job.name)
    for secret in (PASSWORD, OPTION, SECRET, (site.keys / "secret").read_text().strip()):
        judge_secrecy(findings, 76, secret, {key: data.decode("latin-1") for key, data in objects.items()})
    copies = []
    for index, (key, data) in enumerate(objects.items()):
        at, name = site.random.randrange(len(data)), f"harmed-{index}"
        arrange(store.put(key, data[:at] + bytes([data[at] ^ 4]) + data[at + 1:]), f"damage to {key}")
        if (submit := _copy(job, name, *source)).status:
            judge_damage(findings, key, submit)
        else:
            copies.append(name)  # The bit may be in a block that a copy does not need.
        arrange(store.put(key, data), f"the repair of {key}")
    refused = len(objects) - len(copies)
    findings.notes.append(f"{refused} of {len(objects)} damaged objects were refused")
    findings.require((76,), refused >= 3, "a copy needs the description, the jar and the model")
    findings.insist((76,), not (submit := _copy(job, "mended", *source)).status, f"a mended archive: {submit}")
    job.must("resume")
    job.feeder.burst(2000)
    for name in ("mended", *copies):
        job.drain((76,), name, done)
    job.finish((76,), *(View(name, job.rows(name), (76,), first) for name in ("mended", *copies)))


def state_from_the_archive(site: Site, findings: Findings) -> None:
    """Every worker loses its disk, and the early input is trimmed. The archive has all that the job then needs."""
    job = _trimmed_job(site, findings, "bereft")
    job.must("stop", promises=(34,))
    first = _await_archive(job)
    job.read_store()
    site.kill(*site.workers)
    site.empty(*site.workers)
    site.up()
    job.must("resume", promises=(76,))
    _end_exact(job, job.name, first)


def archive_behind(site: Site, findings: Findings) -> None:
    """No input that a restored job needs is trimmed while the store is frozen. Then every worker loses its disk."""
    job, store = _trimmed_job(site, findings, "behind"), _store(site)
    store.process.send_signal(signal.SIGSTOP)
    for _ in range(CHECKPOINTS):  # A state that does not change keeps its older checkpoint, and so its input.
        _send(job, job.name)
        job.reaches("checkpoint_batch", job.status()["committed_batch"])
    let_it_release_input(job)
    judge_kept_input(findings, _next_batch(job), job.rows(), _kept(job))
    job.read_store()
    first = 1 + max(row[0] for row in job.story.views[0].rows + job.story.rejects)
    site.kill(*site.workers)
    store.process.send_signal(signal.SIGCONT)
    site.empty(*site.workers)
    site.up()
    name = job.name
    if not job.reaches("committed_batch", job.status()["committed_batch"] + 1, seconds=45):
        # The archive never got the lineage of its outage, so only a restored job can go on.
        findings.require((48,), until(lambda: "lineage" in job.standing()),
                         f"the job does not say what it lacks: {job.standing()}")
        name = "behind-restored"
        job.must("submit", "--from", _archive(job), *job.source(), *job.sink(), name=name, promises=(72, 76))
    _end_exact(job, name, first)


def mirrored_input(site: Site, findings: Findings) -> None:
    """A copy goes on in a mirror with other offsets. One that lacks or repeats the record at its place is refused."""
    job = Account(site, findings, "near")
    _store(site)
    job.submit(*job.source(), "--archive", _archive(job))
    with job.feeder.feeding():
        job.moves(1000)
    first, done = _stop_in_the_archive(job)
    place = _end(job, 1)
    with job.feeder.feeding():
        time.sleep(5)
    other, end = f"0:{UNMIRRORED}:{_end(job, 0)}", _end(job, 1)

    def copy_in(mirror: str, *ranges: tuple[int, int]) -> Submit:
        site.create(mirror, 2)
        site.kafka("mirror", job.topic, mirror, other, *(f"1:{start}:{stop}" for start, stop in ranges))
        return _copy(job, mirror, "--source", site.cluster.address(mirror))

    judge_flawed_mirror(findings, (1, place), copy_in("lacking", (UNMIRRORED, place - 1), (place, end)))
    judge_flawed_mirror(findings, (1, place), copy_in("repeating", (UNMIRRORED, place), (place - 1, end)))
    judge_sound_mirror(findings, first, copy_in("far", (UNMIRRORED, end)))
    job.must("resume")
    job.drain((77,), "far", done)
    rows = [row._replace(offset=row.offset + UNMIRRORED) for row in job.rows("far")]
    job.finish((), View("the job in the mirror", rows, (77,), first))


def _store(site: Site) -> Store:
    assert site.store
    site.store.wait_until_ready()
    return site.store


def _archive(job: Account) -> str:
    return f"s3://{BUCKET}/{job.name}"


def _next_batch(job: Account) -> int:
    return int(job.status()["archive"]["next_batch"])


def _await_archive(job: Account) -> int:
    """Returns the batch after the stopped job's last."""
    first: int = job.status()["committed_batch"] + 1
    arrange(until(lambda: _next_batch(job) == first), "the last checkpoint in the archive")
    return first


def _stop_in_the_archive(job: Account) -> tuple[int, int]:
    """Returns the batch at which a copy begins, and how many records lie before it."""
    job.drain(())
    return _await_archive(job), job.status()["records"]


def _trimmed_job(site: Site, findings: Findings, name: str) -> Account:
    job = Account(site, findings, name)
    _store(site)
    job.submit(*job.source(keep_hours=0), *job.sink(), *OFTEN, "--archive", _archive(job))
    _send(job, name)
    arrange(until(lambda: (0, 0) not in _kept(job), pause_s=3), "a trim")
    return job


def _kept(job: Account) -> set[Place]:
    return {entry[:2] for entry in job.consume(job.topic)}


def _send(job: Account, name: str) -> None:
    """The records go into the story at once, before they can be trimmed."""
    due = job.status(name)["records"] + BURST
    job.feeder.burst(BURST)
    job.story.log = sorted({*job.story.log, *job.consume(job.topic)})
    job.findings.insist((75, 76), job.reaches("records", due, name), f"the job stands still: {job.standing(name)}")


def _end_exact(job: Account, name: str, first_unread: int) -> None:
    _send(job, name)
    job.must("stop", name=name, promises=(34,))
    job.read_store(name, "--from-batch", str(first_unread))
    job.judge((76,), View("the sink", job.published(), (1, 17)))


def _copy(job: Account, name: str, *source: str) -> Submit:
    result = job.call("submit", "--from", _archive(job), *source, *job.option_words(), name=name)
    return Submit(result.returncode, result.stderr, bool(job.site.job(name)))


def _end(job: Account, partition: int) -> int:
    return 1 + max(offset for each, offset, _ in job.consume(job.topic) if each == partition)
