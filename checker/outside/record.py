"""A record is a folder of what clients sent and got back. README.md lists its files."""

import json
import threading
import time
from bisect import bisect_left
from pathlib import Path
from typing import Any, Iterator

Entry = dict[str, Any]

KAFKA_JOB = "check-kafka"
STORE_JOB = "check-store"
BACKFILL_JOB = "check-backfill"
JOBS = (KAFKA_JOB, STORE_JOB)
VIEWS = ("decisions", "rejects", "batches")
INPUT_TOPIC = "check-in"
SINK_TOPICS = {"decisions": "check-out", "rejects": "check-out.rejects", "batches": "check-out._batches"}
PARTITIONS = 6

TIMED_JOB = "check-timed"
FIT_JOB = "check-fit"
TALLY_JOB = "check-tally"
SIDE_VIEWS = ((TIMED_JOB, "bursts"), (TIMED_JOB, "sales"), (TIMED_JOB, "windows-late"), (TIMED_JOB, "batches"),
              (FIT_JOB, "model"), (FIT_JOB, "batches"), (TALLY_JOB, "tallies"), (TALLY_JOB, "batches"))
SHARDED_TOPICS = {"bursts": "check-shards", "batches": "check-shards._batches"}
SHARDS = 3
FIT_SLICES = 500

PAIR_JOB = "check-pair"
PAIR_TOPICS = {"counts": "check-counts", "tenths": "check-tenths"}

REPLAYED_JOBS = (*JOBS, TIMED_JOB, FIT_JOB, TALLY_JOB)
EXPORTED_JOBS = (TIMED_JOB, FIT_JOB)
RESTORE_BATCHES = 300

BRIEF_JOB = "check-brief"
RETAIN_MS = 10_000


def now_ms() -> int:
    return time.time_ns() // 1_000_000


class Ledger:
    """Appends JSON lines, from any thread."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("a", buffering=1)
        self.lock = threading.Lock()

    def add(self, **entry: Any) -> None:
        with self.lock:
            self.file.write(json.dumps(entry) + "\n")


def entries(path: Path) -> Iterator[Entry]:
    with path.open() as file:
        yield from map(json.loads, file)


def job_of(folder: Path, name: str) -> Entry:
    jobs: list[Entry] = json.loads((folder / "status.json").read_text())["jobs"]
    return next(job for job in jobs if job["name"] == name)


def made_by(folder: Path) -> Entry | None:
    """If an earlier build began the run: its `takt`, and the `revisions` at which it left the jobs."""
    path = folder / "made-by.json"
    return json.loads(path.read_text()) if path.exists() else None


def begun_by_first_release(folder: Path) -> bool:
    return bool(next(entries(folder / "summary.json")).get("has_transactions"))


def first_new_revision(folder: Path, job: str) -> int | None:
    """The first that the earlier build did not make. The job may have got it by upgrading itself."""
    earlier = made_by(folder)
    return earlier["revisions"][job] + 1 if earlier else None


def log_of(folder: Path, profile: str) -> str:
    return "synthetic:" + (folder / f"{profile}.json").read_text()


def lines(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        for line in file:
            yield line.rstrip(b"\r\n")


def timed_lines(path: Path) -> Iterator[tuple[int, bytes]]:
    """Gives each line of a live client with the time at which its last byte came."""
    reads = [tuple(map(int, line.split())) for line in lines(times_of(path))]
    ends = [end for _, end in reads]
    position = 0
    with path.open("rb") as file:
        for line in file:
            position += len(line)
            yield reads[min(bisect_left(ends, position), len(reads) - 1)][0], line.rstrip(b"\r\n")


def times_of(path: Path) -> Path:
    return path.with_name(path.name + ".times")
