"""Reads a worker's trace. docs/many-machines.md gives its lines."""
import os
from dataclasses import dataclass
from pathlib import Path

from setting import BATCH_S

BATCH_MICROS = round(BATCH_S * 1e6)
TAIL_BYTES = 16 << 10


@dataclass
class Standing:
    """Where a worker was at the last commit that it has traced. Times are the monotonic clock's, in seconds."""
    at: float
    first_close: float
    rank: int
    places: int
    side: int
    has_partner: bool


def is_dry(job: int) -> bool:
    return job < 0


def standing(trace: Path) -> Standing | None:
    if not trace.exists():
        return None
    with trace.open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - TAIL_BYTES))
        lines = file.read().split(b"\n")[1:-1]
    for words in map(bytes.split, reversed(lines)):
        if words[2] == b"COMMITTED" and not is_dry(int(words[0])):
            first, _, since, now, _, rank, places, side, partner = map(int, words[3:])
            return Standing(now / 1e6, (now - since - first * BATCH_MICROS) / 1e6, rank, places, side, partner >= 0)
    return None


def by_batch(trace: Path, batches: int) -> dict[str, list[int | None]]:
    """A column for each step and detail, with times in ms from the batch's close. A batch's last run counts."""
    columns: dict[str, list[int | None]] = {}
    for line in (trace.read_text() if trace.exists() else "").split("\n")[:-1]:
        words = line.split()
        if is_dry(int(words[0])):
            continue
        step, first, last, since, details = words[2], int(words[3]), int(words[4]), int(words[5]), words[7:]
        times, facts = {}, {}
        if step == "RAN":
            name = f"stage {details[0]}" + "'" * int(details[1])
            times[name + " given"] = int(details[2])
            facts[name + " busy"] = round(int(details[3]) / 1000)
        elif step == "HOP":
            name = f"hop {details[0]}" + "'" * int(details[1]) + f".{details[2]}"
            facts = {name + " sender": int(details[3]), name + " link": int(details[4]),
                     name + " link ms": int(details[5])}
        elif step == "SINK":
            name = ("learnt", "encoded", "released", "published")[int(details[0])]
        else:
            name = step.lower()
            if step == "COMMITTED":
                facts = dict(zip(("seat", "rank", "places", "side", "partner"), map(int, details)))
                facts["attempt"] = int(words[1])
            elif step == "REPORTED":
                facts["root"] = int(details[0])
        times[name] = round(since / 1000)
        for key, value in (*times.items(), *facts.items()):
            if key not in columns:
                columns[key] = [None] * batches
            for batch in range(max(0, first), min(last + 1, batches)):
                columns[key][batch] = value - ((batch - first) * BATCH_MICROS // 1000 if key in times else 0)
    return columns
