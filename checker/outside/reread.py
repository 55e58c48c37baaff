"""Reads everything once more, with new clients, and fetches the input that the judges need."""

import subprocess
from pathlib import Path

from .cluster import Cluster
from .record import (FIT_JOB, INPUT_TOPIC, JOBS, KAFKA_JOB, SHARDED_TOPICS, SIDE_VIEWS, SINK_TOPICS, STORE_JOB,
                     TIMED_JOB, VIEWS, job_of)
from .side_jobs import PATIENCE_SECONDS, log_of

CALM_JOB = "check-calm"


def reread(cluster: Cluster, folder: Path) -> None:
    views = [(job, view) for job in JOBS for view in VIEWS] + list(SIDE_VIEWS)
    commands = {f"{job}.{view}.final": cluster.reader(job, view) for job, view in views}
    for sink, topics in (("sink", SINK_TOPICS), ("shards", SHARDED_TOPICS)):
        commands |= {f"{sink}.{name}.final": cluster.consumer(topic, "-e") for name, topic in topics.items()}
    commands[f"{KAFKA_JOB}.input"] = cluster.consumer(INPUT_TOPIC, "-e")
    commands[f"{FIT_JOB}.input"] = [cluster.takt, "log", "dump", log_of(folder, "fit")]
    commands["status.json"] = cluster.command("status", "--json")
    for name, command in commands.items():
        with (folder / name).open("wb") as out:
            subprocess.run(command, stdout=out, check=True, timeout=PATIENCE_SECONDS)
    log = log_of(folder, "profile")
    _save_through(job_of(folder, STORE_JOB)["committed_batch"], [cluster.takt, "log", "dump", log],
                  folder / f"{STORE_JOB}.input")
    cluster.run("submit", "--name", CALM_JOB, str(folder.resolve() / "timed.jar"), "--source", log + "?paced=false",
                "--sink", "discard")
    _save_through(job_of(folder, TIMED_JOB)["committed_batch"], [*cluster.reader(CALM_JOB, "batches"), "--follow"],
                  folder / f"{TIMED_JOB}.calm")
    for verb in ("cancel", "delete"):
        cluster.run(verb, "--name", CALM_JOB)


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
