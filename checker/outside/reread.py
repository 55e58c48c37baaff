"""Reads everything once more, with new clients, makes batches again, and fetches the input that the judges need."""

import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from .cluster import Cluster
from .record import (BACKFILL_JOB, BRIEF_JOB, EXPORTED_JOBS, FIT_JOB, RESTORE_BATCHES, INPUT_TOPIC, JOBS, KAFKA_JOB,
                     PAIR_JOB, PAIR_TOPICS, REPLAYED_JOBS, SHARDED_TOPICS, SIDE_VIEWS, SINK_TOPICS, STORE_JOB,
                     TALLY_JOB, TIMED_JOB, VIEWS, Entry, Ledger, begun_by_first_release, entries, job_of, log_of,
                     made_by)
from .side_jobs import PATIENCE_SECONDS, REFIT, source_of

CALM_JOB = "check-calm"
RESTORE_OF_EACH_JOB = 2
# A replay takes as long as its job's history needs, which no promise bounds.
READING_SECONDS = 900


def reread(cluster: Cluster, folder: Path) -> None:
    views = [(job, view) for job in JOBS for view in VIEWS] + list(SIDE_VIEWS)
    commands = {f"{job}.{view}.final": cluster.reader(job, view) for job, view in views}
    for sink, topics in (("sink", SINK_TOPICS), ("shards", SHARDED_TOPICS)):
        commands |= {f"{sink}.{name}.final": cluster.consumer(topic, "-e") for name, topic in topics.items()}
    if not begun_by_first_release(folder):
        for output, topic in PAIR_TOPICS.items():
            commands[f"{PAIR_JOB}.{output}.final"] = cluster.reader(PAIR_JOB, output)
            commands[f"pair.{output}.final"] = cluster.consumer(topic, "-e")
    commands[f"{KAFKA_JOB}.input"] = cluster.consumer(INPUT_TOPIC, "-e")
    commands[f"{FIT_JOB}.input"] = [cluster.takt, "log", "dump", log_of(folder, "fit")]
    commands["status.json"] = cluster.command("status", "--json")
    with _pool() as pool:
        list(pool.map(_save, commands.values(), [folder / name for name in commands]))


def recompute(cluster: Cluster, folder: Path) -> None:
    """It comes after `reread`, whose status has each job's last batch."""
    (folder / "restoreds").unlink(missing_ok=True)
    with _pool() as pool:
        for task in [pool.submit(_dump_logs, cluster, folder), pool.submit(_run_without_faults, cluster, folder),
                     pool.submit(_backfill, cluster, folder),
                     *(pool.submit(_replay, cluster, folder, job) for job in REPLAYED_JOBS),
                     *(pool.submit(_try_out, cluster, folder, export) for export in _some_exports(folder))]:
            task.result()
    _run_earlier_build_without_faults(cluster, folder)


def _pool() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(max(4, len(os.sched_getaffinity(0)) * 2 // 3))


def _dump_logs(cluster: Cluster, folder: Path) -> None:
    small = [TALLY_JOB, BRIEF_JOB, *([] if begun_by_first_release(folder) else [PAIR_JOB])]
    for profile, name, jobs in (("profile", STORE_JOB, [STORE_JOB]), ("small", "small", small)):
        _save_through(max(job_of(folder, job)["committed_batch"] for job in jobs),
                      [cluster.takt, "log", "dump", log_of(folder, profile)], folder / f"{name}.input")


def _run_earlier_build_without_faults(cluster: Cluster, folder: Path) -> None:
    """That build's watermark may differ, so it says itself what its batches should be, on a cluster of its own."""
    if earlier := made_by(folder):
        with tempfile.TemporaryDirectory(prefix="takt-calm-") as scratch:
            own = replace(cluster, takt=earlier["takt"], folder=Path(scratch) / "cluster", twin=None)
            place = ("--dir", str(own.folder))
            try:
                subprocess.run([own.takt, "cluster", "up", *place, "--workers", "1", "--replicas", "1"], check=True)
                _run_without_faults(own, folder, "calm-before")
            finally:
                subprocess.run([own.takt, "cluster", "down", *place], check=True)


def _run_without_faults(cluster: Cluster, folder: Path, view: str = "calm") -> None:
    _run_through(cluster, CALM_JOB, job_of(folder, TIMED_JOB)["committed_batch"], folder / f"{TIMED_JOB}.{view}",
                 str(folder.resolve() / "timed.jar"), "--source", log_of(folder, "profile") + "?paced=false")


def _backfill(cluster: Cluster, folder: Path) -> None:
    """The first release stored no cuts, so after it a backfill must be refused until it accepts that."""
    source = cluster.address(INPUT_TOPIC)
    if begun_by_first_release(folder):
        plain = subprocess.run(cluster.command("submit", "--name", "check-refused", "fraud", "--source", source),
                               capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        (folder / "refused.json").write_text(json.dumps({"status": plain.returncode, "stderr": plain.stderr}))
        source = cluster.address(INPUT_TOPIC, accept="lost_cuts")
    _run_through(cluster, BACKFILL_JOB, job_of(folder, KAFKA_JOB)["committed_batch"],
                 folder / f"{BACKFILL_JOB}.batches", "fraud", "--source", source)


def _replay(cluster: Cluster, folder: Path, job: str) -> None:
    """One that fails leaves too few batches, which the judge finds."""
    _save(cluster.command("replay", "--name", job, "--from-batch", "0",
                          "--to-batch", str(job_of(folder, job)["committed_batch"])),
          folder / f"{job}.replay", check=False)


def _some_exports(folder: Path) -> list[Entry]:
    """The first, which an earlier build may have made, and others from later in the run."""
    chosen = []
    for job in EXPORTED_JOBS:
        made = [export for export in entries(folder / "exports")
                if export["job"] == job and export["first_batch"] <= job_of(folder, job)["committed_batch"]]
        chosen += made[::len(made) // RESTORE_OF_EACH_JOB + 1]
    return chosen


def _try_out(cluster: Cluster, folder: Path, export: Entry) -> None:
    job, name, first = export["job"], export["export"], export["first_batch"]
    last = min(first + RESTORE_BATCHES - 1, job_of(folder, job)["committed_batch"])
    origin = ("--from", str(folder.resolve() / name))
    _run_through(cluster, name, last, folder / f"{name}.batches", *origin, "--source", source_of(folder, job),
                 *(REFIT[1:] if job == FIT_JOB else ()))
    _save(cluster.command("replay", "--name", job, *origin, "--from-batch", str(first), "--to-batch", str(last)),
          folder / f"{name}.replay", check=False)
    Ledger(folder / "restoreds").add(**export)


def _run_through(cluster: Cluster, name: str, last_batch: int, path: Path, *submit: str) -> None:
    cluster.run("submit", "--name", name, *submit, "--sink", "discard")
    _save_through(last_batch, [*cluster.reader(name, "batches"), "--follow"], path)
    cluster.run("cancel", "--name", name)
    cluster.run("delete", "--name", name, "--drop-unpublished")


def _save(command: list[str], path: Path, check: bool = True) -> None:
    with path.open("wb") as out:
        subprocess.run(command, stdout=out, check=check, timeout=READING_SECONDS)


def _save_through(last_batch: int, command: list[str], path: Path) -> None:
    """The command prints a header, and then lines that start with their batch."""
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process, path.open("wb") as out:
        assert process.stdout
        out.write(process.stdout.readline())
        for line in process.stdout:
            if int(line[:line.index(b",")]) > last_batch:
                break
            out.write(line)
        process.kill()
