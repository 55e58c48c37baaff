"""Retention may remove old output, but never early, and a reader is told."""

import json
import re
from pathlib import Path

from . import inputs, outputs
from .record import BRIEF_JOB, RETAIN_MS, Entry, entries, job_of
from .verdict import Verdict

# Clocks on several machines differ, even if nobody has set them wrong.
CLOCK_ERROR_MS = 200


def judge_brief_job(folder: Path) -> Verdict:
    verdict, job = Verdict(), job_of(folder, BRIEF_JOB)
    rows = outputs.plain_loop(inputs.read_dump(folder / "small.input"), job).rows["decisions"]
    probes = list(entries(folder / "probes"))
    for probe in (probe for probe in probes if probe["status"] == 200):
        outputs.judge_rows(verdict, f"{BRIEF_JOB} over HTTP", probe["body"].splitlines()[1:],
                           _between(rows, probe["from_batch"], probe["next_batch"]))
    _judge_removals(verdict, probes, list(entries(folder / "faults")))

    reader = json.loads((folder / "overtaken.json").read_text())
    got = list(outputs.rows_of_read(folder / f"{BRIEF_JOB}.overtaken", "decisions", False))
    next_batch = outputs.batch_of(got[-1]) + 1 if got else reader["from_batch"]
    outputs.judge_rows(verdict, "the overtaken reader", got, _between(rows, reader["from_batch"], next_batch))
    known = max(probe["oldest"] for probe in probes)
    named = [int(number) for number in re.findall(r"\d+", reader["stderr"])]
    if reader["status"] != 1 or not any(known <= batch <= job["first_kept_batch"] for batch in named):
        verdict.breach(2, f"a reader at batch {next_batch} was overtaken by {known}, and ended with {reader}")
    return verdict


def _between(rows: dict[int, list[str]], first: int, end: int) -> dict[int, list[str]]:
    return {batch: rows[batch] for batch in range(first, end) if batch in rows}


def _judge_removals(verdict: Verdict, probes: list[Entry], faults: list[Entry]) -> None:
    """A batch's age is known only as well as the clocks agree."""
    committed_ms = {batch.number: batch.committed_at_ms for probe in probes
                    for batch in (outputs.parse_batch(line.encode()) for line in probe["batches"])}
    for probe in probes:
        gone = max(probe["oldest"] - 1, probe["from_batch"] if probe["status"] == 410 else -1)
        error_ms = CLOCK_ERROR_MS + sum(fault.get("skew_ms", 0) for fault in faults
                                        if fault["at_ms"] <= probe["answered_ms"])
        if gone in committed_ms and (age_ms := probe["answered_ms"] - committed_ms[gone]) < RETAIN_MS - error_ms:
            verdict.breach(1, f"{BRIEF_JOB}: batch {gone} was removed {age_ms} ms after its commit")
    served, refused = (sum(probe["status"] == status for probe in probes) for status in (200, 410))
    if not served or not refused:
        verdict.breach(2, f"{BRIEF_JOB}: no batch was served, or none removed, so retention is not tested")
    verdict.note(2, f"{BRIEF_JOB}: at the edge of retention, {served} reads were served and {refused} refused")
