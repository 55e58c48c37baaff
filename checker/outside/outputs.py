"""Promises 1 and 2: every reader's view of the output against the plain loop."""

import base64
import csv
import json
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass, field
from itertools import groupby
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple

from .fraud import BATCH_MS, DEFAULT_WEIGHTS, WORD, Scorer, Transaction, hash_row, hash_text
from .record import Entry, lines
from .verdict import Verdict

COLUMNS = {"decisions": ("batch", "partition", "offset", "txn_id", "score", "decision"),
           "rejects": ("batch", "partition", "offset", "reason", "record")}


class Input(NamedTuple):
    batch: int
    partition: int
    offset: int
    txn: Transaction | None
    value: bytes | None


class Batch(NamedTuple):
    number: int
    records: int
    digest: str
    closed_at_ms: int
    committed_at_ms: int


@dataclass
class Expected:
    """Rows are kept as text, by output and batch. A reject's reason is free, and so left out."""

    rows: dict[str, dict[int, list[str]]] = field(default_factory=lambda: {name: {} for name in COLUMNS})
    records: Counter[int] = field(default_factory=Counter)
    digests: Counter[int] = field(default_factory=Counter)

    def digest(self, batch: int) -> str:
        return f"{self.digests[batch] & WORD:016x}"


def plain_loop(inputs: Iterable[Input], job: Entry, batch_ms: int = BATCH_MS) -> Expected:
    """Takes the input in the order (batch, partition, offset), and the job as status lists it."""
    changes = sorted(job["parameters"], key=lambda change: int(change["from_batch"]))
    starts = [change["from_batch"] for change in changes]
    weights = [DEFAULT_WEIGHTS] + [json.loads(change["json"]) for change in changes]
    scorer, expected = Scorer(), Expected()
    for batch, partition, offset, txn, value in inputs:
        place = f"{batch},{partition},{offset}"
        if txn and txn.is_valid():
            score, decision = scorer.score(batch * batch_ms, txn, weights[bisect_right(starts, batch)])
            output, row = "decisions", f"{place},{txn.txn_id},{score},{decision}"
            hashed = [batch, partition, offset, txn.txn_id, score, hash_text(decision)]
        else:
            output, row = "rejects", place if value is None else f"{place},{as_shown(value)}"
            hashed = [batch, partition, offset]
        expected.rows[output].setdefault(batch, []).append(row)
        expected.records[batch] += 1
        expected.digests[batch] += hash_row(output, hashed)
    return expected


def as_shown(value: bytes) -> str:
    try:
        return value.decode()
    except UnicodeDecodeError:
        return base64.b64encode(value).decode()


def rows_of_read(path: Path, output: str, with_record: bool) -> Iterator[str]:
    with path.open(newline="", encoding="utf-8") as file:
        if file.readline().strip() != ",".join(COLUMNS[output]):
            raise ValueError(f"{path} lacks its header")
        if output == "decisions":
            yield from map(str.rstrip, file)
        else:
            yield from (",".join(cells[:3] + cells[4:5 if with_record else 4]) for cells in csv.reader(file))


def values_of_topic(path: Path) -> Iterator[Entry]:
    return (json.loads(line.split(b" ", 3)[3]) for line in lines(path))


def rows_of_topic(path: Path, output: str) -> Iterator[str]:
    for value in values_of_topic(path):
        yield ",".join([str(value[column]) for column in COLUMNS[output] if column != "reason"])


def batch_of(row: str) -> int:
    return int(row[:row.index(",")])


def judge_rows(verdict: Verdict, reader: str, rows: Iterable[str], expected: dict[int, list[str]]) -> None:
    seen: dict[int, list[str]] = {}
    previous = -1
    for batch, run in groupby(rows, batch_of):
        if batch < previous:
            verdict.breach(2, f"{reader}: batch {batch} came after {previous}")
        previous = batch
        seen.setdefault(batch, []).extend(run)
    for batch in sorted(seen.keys() | expected.keys()):
        got, due = seen.get(batch, []), expected.get(batch, [])
        if sorted(got) != sorted(due):
            missing, extra = Counter(due) - Counter(got), Counter(got) - Counter(due)
            verdict.breach(1, f"{reader}: batch {batch} lacks {missing.total()} rows {list(missing)[:2]}"
                              f" and has {extra.total()} too many {list(extra)[:2]}")
            if not got:
                verdict.breach(2, f"{reader}: batch {batch} was skipped")


def parse_batch(line: bytes) -> Batch:
    number, records, digest, closed_at_ms, committed_at_ms = line.decode().split(",")
    return Batch(int(number), int(records), digest, int(closed_at_ms), int(committed_at_ms))


def batches_of(path: Path) -> list[Batch]:
    return [parse_batch(line) for line in list(lines(path))[1:]]


def judge_batches(verdict: Verdict, live: list[Batch], final: list[Batch], job: Entry,
                  expected: Expected) -> None:
    name = job["name"]
    for reader, batches in (("live", live), ("final", final)):
        if [batch.number for batch in batches] != list(range(job["committed_batch"] + 1)):
            verdict.breach(2, f"{name}: the {reader} --batches are not 0 to {job['committed_batch']} in turn")
    for before, after in zip(live, final):
        if before != after:
            verdict.breach(1, f"{name}: {before} became {after}")
    for batch in final:
        due = (expected.records[batch.number], expected.digest(batch.number))
        if (batch.records, batch.digest) != due:
            verdict.breach(1, f"{name}: {batch} should have the records and digest {due}")
        if batch.closed_at_ms != final[0].closed_at_ms + batch.number * BATCH_MS:
            verdict.breach(2, f"{name}: {batch} is off its schedule")


def judge_markers(verdict: Verdict, path: Path, last_batch: int, expected: Expected) -> None:
    """The topic of whole batches, in which one record may stand for a run of empty ones."""
    next_batch = 0
    for marker in values_of_topic(path):
        first, last = marker["batch"], marker["last_batch"]
        if first != next_batch:
            verdict.breach(2, f"{path.name}: batch {first} came where {next_batch} was due")
        records = sum(expected.records[batch] for batch in range(first, last + 1))
        if (marker["records"], marker["digest"]) != (records, expected.digest(last)):
            verdict.breach(1, f"{path.name}: {marker} should have {records} and {expected.digest(last)}")
        next_batch = last + 1
    if next_batch != last_batch + 1:
        verdict.breach(2, f"{path.name} ends before batch {next_batch}, the job after {last_batch}")
