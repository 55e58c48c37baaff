"""Promises 1 and 2 for TimedJob.java: its timers, its windows, and its sink of several shards."""

import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterable

from .fraud import BATCH_MS
from .outputs import Input
from .record import lines
from .verdict import Verdict

QUIET_BATCHES = 30
WINDOW_MS = 5000
LAG_MS = 2000
# The lag, and the longest that the profile keeps a partition silent, with room to spare.
CLOSED_AFTER_MS = 10_000
BURST_COLUMNS = ("batch", "partition", "offset", "card", "payments", "ends_at_ms")


def taken(inputs: Iterable[Input], last_batch: int) -> list[Input]:
    return [record for record in inputs
            if record.batch <= last_batch and record.txn and 0 <= record.txn.time_ms <= 2**53]


def bursts(inputs: list[Input], last_batch: int) -> dict[int, list[str]]:
    """A batch takes its input before its timers fire, so a payment in that very batch extends the burst."""
    batches_of_card: dict[int, list[int]] = defaultdict(list)
    for record in inputs:
        assert record.txn
        batches_of_card[record.txn.card].append(record.batch)
    rows: dict[int, list[str]] = {}
    for card, batches in batches_of_card.items():
        payments = 0
        for batch, following in zip(batches, batches[1:] + [2**63]):
            payments, end = payments + 1, batch + QUIET_BATCHES
            if following > end:
                if end <= last_batch:
                    rows.setdefault(end, []).append(f"{end},-1,{end * BATCH_MS},{card},{payments},{end * BATCH_MS}")
                payments = 0
    return rows


def judge_windows(verdict: Verdict, inputs: list[Input], sales: Iterable[str], late: Iterable[str]) -> None:
    """Each record is counted once or is late once. The run without faults says in which batch."""
    late_places = Counter(tuple(map(int, row.split(",", 3)[:3])) for row in late)
    verdict.note(1, f"{late_places.total():,} records were late for their window")
    due: Counter[tuple[int, int]] = Counter()
    highest_ms = 0
    for batch, partition, offset, txn, _ in inputs:
        assert txn
        start_ms, highest_ms = txn.time_ms // WINDOW_MS * WINDOW_MS, max(highest_ms, txn.time_ms)
        copies = late_places.pop((batch, partition, offset), 0)
        if copies > (start_ms + WINDOW_MS + LAG_MS <= highest_ms):
            verdict.breach(1, f"partition {partition}, offset {offset} is called late wrongly, or twice")
        if not copies:
            due[txn.merchant, start_ms] += 1
    if late_places:
        verdict.breach(1, f"{next(iter(late_places))} is called late, and is not in the log")
    for row in sales:
        merchant, start_ms, payments = map(int, row.split(",")[3:])
        if payments != (expected := due.pop((merchant, start_ms), 0)):
            verdict.breach(1, f"the window {row} should have {expected} payments")
    for merchant, start_ms in due:
        if start_ms + WINDOW_MS + CLOSED_AFTER_MS < highest_ms:
            verdict.breach(1, f"merchant {merchant}'s window from {start_ms} never closed")


def rows_of_shards(verdict: Verdict, path: Path) -> list[str]:
    """Each partition must be in batch order. Returns the rows of all, in that order."""
    rows, latest = [], Counter[bytes]()
    for partition, _, _, value in (line.split(b" ", 3) for line in lines(path)):
        row = json.loads(value)
        if row["batch"] < latest[partition]:
            verdict.breach(2, f"{path.name}: batch {row['batch']} came after {latest[partition]}")
        latest[partition] = row["batch"]
        rows.append((row["batch"], ",".join([str(row[column]) for column in BURST_COLUMNS])))
    verdict.note(2, f"{path.name}: {len(rows):,} rows in {len(latest)} partitions")
    return [row for _, row in sorted(rows)]
