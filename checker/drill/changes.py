"""Drills of upgrades, drops, rollbacks, parameters and exports, and of commands whose leader changes."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from outside.network import CLIENTS

from .account import Account
from .findings import Findings, arrange, until
from .site import Site
from .story import Row, View

SELDOM = ("--checkpoint", "10m")


def dropped_state(site: Site, findings: Findings) -> None:
    """A stopped job drops a state and adds it again, with the same type and with another. It starts empty."""
    job = Account(site, findings, "dropped")
    job.submit(*job.source(), seen="long")
    with job.feeder.feeding():
        for code, seen in ((2, "long"), (4, "decimal")):
            job.must_move((35,), "after a state was added again")
            job.must("stop", promises=(34,))
            job.must_change("upgrade", "--drop", "seen", code=code)
            job.must_change("upgrade", code=code + 1, seen=seen)
            job.must("resume", promises=(34,))
        job.moves(seconds=60)
    job.finish((35,))


def rollback(site: Site, findings: Findings) -> None:
    """An upgrade adds a state and a parameter, which is set. A rollback drops both. Then `state` and `replay`."""
    job = Account(site, findings, "rolled")
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        job.must_move((44,), "after its submit")
        job.must_change("upgrade", code=2, seen="long", bonus="yes")
        job.set("bonus", 7)
        job.must_move((33,), "after a parameter was set")
        job.must_change("rollback", "--drop", "*")
        job.must_move((35,), "after a rollback")
        job.must_change("upgrade", code=3, seen="long")
        job.must_move((35,), "after an upgrade")
    look_back(job, job.finish((33, 35)))


def look_back(job: Account, due: list[Row]) -> None:
    for account in (0, due[len(due) // 2].account):
        shown = json.loads(job.must("state", "total", str(account), promises=(38,)))
        total = [row.total for row in due if row.account == account and row.batch <= shown["batch"]][-1]
        job.findings.require((34, 38), (shown["value"], shown["batch"]) == (total, job.status()["committed_batch"]),
                             f"account {account} has {total} at the last batch, and `state` shows {shown}")
    replayed = job.must("replay", "--from-batch", "0", "--to-batch", str(due[-1].batch), "--output", "totals",
                        promises=(38,)).splitlines()[1:]
    job.findings.require((38,), sorted(replayed) == sorted(",".join(map(str, row)) for row in due),
                         "`replay` gives other rows than the plain loop")


def export_after_upgrade(site: Site, findings: Findings) -> None:
    """A running job is exported right after an upgrade."""
    job = Account(site, findings, "upgraded")
    job.submit(*job.source(), *SELDOM)
    with job.feeder.feeding():
        _checkpoint_and_go_on(job)
        job.must_change("upgrade", code=2)
        compare_with_restored_job(job, *exported(job, "upgraded.export"))


def export_after_file(site: Site, findings: Findings) -> None:
    """A running job is exported after a file parameter was set, with rows between its checkpoint and that change."""
    job = Account(site, findings, "modelled")
    job.submit(*job.source(), *SELDOM)
    with job.feeder.feeding():
        job.set("model", 3)
        _checkpoint_and_go_on(job)
        for model in range(50, 60):  # A resume or a recovery is soon followed by a checkpoint.
            checkpoint = job.status()["checkpoint_batch"]
            job.must_move((33,), "after a file was set")
            job.set("model", model)
            export, first = exported(job, f"modelled{model}.export")
            if first == checkpoint + 1:
                break
        arrange(first == checkpoint + 1, "an export from before the change")
        compare_with_restored_job(job, export, first)


def _checkpoint_and_go_on(job: Account) -> None:
    job.must_move((44,), "after its submit")
    job.must("stop", promises=(34,))
    job.must("resume", promises=(34,))
    job.must_move((34,), "after it was resumed")


def exported(job: Account, name: str) -> tuple[Path, int]:
    """Returns the folder and its first batch. The export may be refused for a while."""
    export = job.site.folder / name
    first = until(lambda: job.call("export", "--to", export).stdout, pause_s=3)
    job.findings.insist((37,), first, "a running job could not be exported")
    return export, int(first)


def compare_with_restored_job(job: Account, export: Path, first: int) -> list[Row]:
    restored = f"{job.name}-restored"
    job.must("submit", "--from", export, *job.source(), *job.option_words(), name=restored, promises=(37,))
    job.must_move((37,), "beside its restored job")
    job.feeder.stop()
    job.drain((37,))
    last = job.status()["committed_batch"]
    job.findings.insist((37,), job.reaches("committed_batch", last, restored),
                        f"the job from the export stands still: {job.standing(restored)}")
    job.must("cancel", name=restored)
    return job.finish((), View("the job from the export", job.rows(restored), (37,), first))


def export_into_a_used_sink(site: Site, findings: Findings) -> None:
    """A job runs on past its export. A job from that may not repeat rows in the sink, however it names the sink."""
    job, export = Account(site, findings, "reused"), site.folder / "reused.export"
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        _checkpoint_and_go_on(job)
        job.must("export", "--to", export, promises=(37,))
        job.must_move((37,), "after its export")
    job.drain(())
    for restored, output in (("reused-plain", ""), ("reused-named", "totals")):
        if not job.call("submit", "--from", export, *job.source(), *job.sink(output), name=restored).returncode:
            job.moves(100, restored, 30)
            time.sleep(10)
            job.call("cancel", name=restored)
    job.finish((37,))


def rivals_from_one_export(site: Site, findings: Findings) -> None:
    """Two jobs start from one export at once, with one sink. Only one goes on, and the sink gets each row once."""
    job, export, restores = Account(site, findings, "rivals"), site.folder / "rivals.export", ("rival-a", "rival-b")
    job.submit(*job.source(), *job.sink())
    job.feeder.burst(500)
    job.drain(())
    job.must("export", "--to", export, promises=(37,))
    with job.feeder.feeding(), ThreadPoolExecutor() as pool:
        submits = list(pool.map(
            lambda restored: job.call("submit", "--from", export, *job.source(), *job.sink(), name=restored), restores))
        findings.insist((37,), until(lambda: len(job.published()) > 2000, pause_s=5), "neither job publishes")
        accepted = [restored for restored, submit in zip(restores, submits) if not submit.returncode]
        findings.notes.append(f"once the sink had new rows: {[job.standing(restored) for restored in accepted]}")

        def survivors() -> list[str]:
            return [restored for restored in accepted if job.status(restored).get("state") != "failed"]

        until(lambda: len(survivors()) < 2)
        findings.insist((37,), len(left := survivors()) == 1,
                        f"not just one job goes on: {[job.standing(restored) for restored in accepted]}")
    winner = left[0]
    job.drain((37,), winner, 500)
    job.read_store()
    job.read_store(winner)
    job.judge((37,), View("the sink", job.published(), (1, 17)))


def reused_name(site: Site, findings: Findings) -> None:
    """A job is cancelled, deleted and submitted anew while the leader's link to the metastore stalls."""
    job = Account(site, findings, "namesake")
    source = "synthetic:" + json.dumps({"seed": 1, "partitions": 2, "phases": [{"seconds": 3600, "rate": 100}]})
    leader = site.leader()
    for attempt in range(5):
        name = f"namesake{attempt}"
        body = json.dumps({"name": name, "job": "fraud", "source": source}).encode()
        arrange(site.ask_leader("POST", "/v1/jobs", body).status == 200 and job.moves(50, name), "the first job")
        first_ms = job.status(name)["submitted_at_ms"]
        site.network.stall(leader, site.network.busiest_connection(leader, 7400))
        repair = threading.Timer(2.6, site.network.heal)
        repair.start()
        for method, path, sent in (("POST", f"/v1/jobs/{name}/cancel", None), ("DELETE", f"/v1/jobs/{name}", None),
                                   ("POST", "/v1/jobs", body)):
            arrange(site.ask(leader, method, path, sent).status == 200
                    or until(lambda: site.ask_leader(method, path, sent).status == 200), path)
        repair.join()
        time.sleep(5)
        findings.insist((32,), job.status(name).get("submitted_at_ms", 0) > first_ms and job.moves(50, name, 60),
                        f"the job that took a deleted one's name does not run: {job.standing(name)}")
        job.must("cancel", name=name)
        leader = until(site.leader)


def two_upgrades(site: Site, findings: Findings) -> None:
    """Two upgrades race, the leader's answers are lost, and it is killed. Each that reports success was made."""
    job = Account(site, findings, "raced")
    job.submit(*job.source())
    with job.feeder.feeding(), ThreadPoolExecutor() as pool:
        job.must_move((44,), "after its submit")
        leader = site.leader()
        results = [pool.submit(job.call, "upgrade", site.jar, "--option", f"code={code}") for code in (2, 3)]
        arrange(until(lambda: job.status().get("revision"), pause_s=0.01), "an upgrade")
        site.kill(leader)
        made = [code for code, result in zip((2, 3), results) if not result.result().returncode]
        site.up()
        job.must_move((6,), "after its leader was killed")
    revision = job.status()["revision"]
    findings.insist((32, 35), revision == len(made), f"the upgrades to {made} reported success, at revision {revision}")
    job.drain(())
    last = job.rows()[-1].code
    findings.insist((32,), last in made, f"the code {last} runs, and only {made} reported success")
    for job.options["code"] in sorted(made, key=lambda code: code == last):
        job.story.revisions.append(job.revision(None, job.feeder.last_id + 1))
    job.finish((32,))


def file_set_once(site: Site, findings: Findings) -> None:
    """The answer to `set --file` is lost, and the leader is killed once the file applies."""
    job, opened = Account(site, findings, "set-once"), site.folder / "opened"
    job.submit(*job.source())
    with job.feeder.feeding(), ThreadPoolExecutor() as pool:
        job.must_move((44,), "after its submit")
        leader = site.leader()
        standby = next(node for node in site.coordinators if node != leader)
        setting = pool.submit(job.set, "model", 9, f" {opened}")
        arrange(until(opened.exists, pause_s=0.01), "the file's opening")
        site.network.mute(leader, CLIENTS)
        arrange(until(lambda: '"from_batch"' in site.ask(standby, "GET", f"/v1/jobs/{job.name}").body), "the change")
        site.kill(leader)
        site.network.heal()
        named = setting.result()
        site.up()
        job.must_move((6,), "after its leader was killed")
    stored = [change["from_batch"] for change in job.status()["parameters"]]
    findings.require((32, 33), stored == [named], f"`set` named batch {named}, and the job has changes at {stored}")
    job.finish((33,))
