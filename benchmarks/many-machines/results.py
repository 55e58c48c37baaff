"""The files that the machines of one run have packed."""
import json
import tarfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from setting import BATCH_S, Setting

LATE_MS = 400
BATCH_MS = round(BATCH_S * 1000)


@dataclass
class Batch:
    """Times are ms from its close. The last two are the slowest reader's."""
    records: int
    committed: float
    known: float
    read: float

    @property
    def is_late(self) -> bool:
        return self.read + BATCH_MS >= LATE_MS


@dataclass
class Worker:
    name: str
    columns: dict[str, list[Any]]
    machine: dict[str, Any]

    def at(self, column: str, batch: int) -> Any:
        return self.columns[column][batch] if column in self.columns else None


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else float("nan")


def mean(values: Iterable[float]) -> float:
    listed = list(values)
    return sum(listed) / len(listed) if listed else float("nan")


def table(head: list[str], rows: Iterable[Iterable[object]]) -> str:
    lines = [head, ["---"] * len(head)]
    lines += [[f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows]
    return "\n".join("| " + " | ".join(line) + " |" for line in lines) + "\n"


class Results:
    def __init__(self, files: list[Path]) -> None:
        self.machines: list[dict[str, Any]] = []
        self.recordings: list[dict[str, Any]] = []
        self.manifests: list[dict[str, Any]] = []
        self.overviews: list[dict[str, Any]] = []
        for file in files:
            self.load(file)
        self.machines.sort(key=lambda machine: int(machine["setting"]["index"]))
        self.setting = Setting(**self.machines[0]["setting"])
        self.workers = [Worker(name, columns, machine) for machine in self.machines
                        for name, columns in machine["workers"].items()]
        self.events = sorted(event for machine in self.machines for event in machine["events"])
        self.batches: list[Batch] = []
        for shares in zip(*(recording["batches"] for recording in self.recordings)):
            _, records, _, closed, committed, _, _ = shares[0]
            self.batches.append(Batch(records, committed - closed, max(share[6] for share in shares) / 1000 - closed,
                                      max(share[5] for share in shares) / 1000 - closed))
        self.has_rows = len(self.recordings) == self.setting.readers
        if not self.has_rows:
            delays = [(each["records"], each["committed_at_ms"] - each["closed_at_ms"]) for each in self.manifests]
            self.batches = [Batch(records, ms, ms, ms) for records, ms in delays]
        del self.batches[round(self.setting.seconds / BATCH_S):]  # The preload can make the log a little longer.

    def load(self, file: Path) -> None:
        lists = {"machine.json": self.machines, "recording.json": self.recordings, "manifests.json": self.manifests,
                 "overviews.json": self.overviews}
        with tarfile.open(file) as archive:
            for member in archive:
                if member.name in lists and (content := archive.extractfile(member)):
                    texts = [content.read()] if member.name == "recording.json" else content.read().splitlines()
                    lists[member.name].extend(json.loads(text) for text in texts if text)

    def first_close_ms(self) -> int:
        return int(self.recordings[0]["batches"][0][3] if self.recordings else self.manifests[0]["closed_at_ms"])

    def between(self, start_s: float, end_s: float) -> range:
        return range(round(start_s / BATCH_S), min(len(self.batches), round(end_s / BATCH_S)))
