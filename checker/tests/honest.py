"""Writes the small record that a faultless cluster would leave."""

import json
import shutil
from collections import Counter
from itertools import islice
from pathlib import Path
from typing import Iterable

from outside import pair, refit, tally, timed
from outside.fraud import BATCH_MS, Transaction, decode
from outside.outputs import COLUMNS, Expected, Input, plain_loop
from outside.record import (BACKFILL_JOB, BRIEF_JOB, EXPORTED_JOBS, FIT_JOB, RESTORE_BATCHES, KAFKA_JOB, PAIR_JOB,
                            REPLAYED_JOBS, STORE_JOB, TALLY_JOB, TIMED_JOB, Entry, times_of)
from outside.traffic import Traffic

BATCHES = 400
WEIGHTS = [30000, 50000, 3000, 250000, -30000, 40000, 100000, 300, 800]
WORKER_FAULT: Entry = {"at_ms": 20_000, "until_ms": 34_000, "what": "kill worker-0", "roles": ["worker"]}
LEADER_FAULT: Entry = {"at_ms": 35_000, "until_ms": 39_500, "what": "kill a", "roles": ["coordinator"]}


def write(folder: Path) -> None:
    """Batch b has one record, at offset b. Batch 7's is junk, and the last one came over HTTP."""
    traffic = Traffic(1, 1)
    values = [b"\xff" if batch == 7 else traffic.transaction(batch * BATCH_MS) for batch in range(BATCHES)]
    inputs = [Input(batch, 0, batch, decode(value), value) for batch, value in enumerate(values)]
    jobs: list[Entry] = [{"name": name, "committed_batch": BATCHES - 1, "late": 0, "parameters": []}
                         for name in (KAFKA_JOB, STORE_JOB)]
    jobs[1]["parameters"] = [{"from_batch": 50, "json": json.dumps(WEIGHTS)}]

    (folder / f"{KAFKA_JOB}.input").write_bytes(
        b"".join(b"0 %d %d %s\n" % (batch, batch * BATCH_MS, value) for batch, value in enumerate(values)))
    _text(folder / f"{STORE_JOB}.input", ["header"] + [
        ",".join(map(str, (*record[:3], *(record.txn or [""] * len(Transaction._fields)))))
        for record in inputs])
    for job in jobs:
        _reads(folder, job["name"], plain_loop(inputs, job))
    _sink(folder, plain_loop(inputs, jobs[0]))
    shutil.copy(folder / f"{KAFKA_JOB}.batches.final", folder / f"{BACKFILL_JOB}.batches")

    _json(folder / "produced", ({"due_ms": batch * BATCH_MS, "value": value.decode("latin-1"), "error": 0,
                                 "partition": 0, "offset": batch, "answered_ms": batch * BATCH_MS + 9, "in_flight": 1}
                                for batch, value in enumerate(values[:-1])))
    _json(folder / "renamed", [{"at_ms": 2005, "in_flight": 5}])
    jobs += [_timed_job(folder, inputs), _fit_job(folder, inputs), _tally_job(folder, inputs),
             _brief_job(folder, inputs), _pair_job(folder, inputs)]
    shutil.copy(folder / f"{STORE_JOB}.input", folder / "small.input")
    _recomputed(folder)
    _json(folder / "steering", [{"job": TIMED_JOB, "verb": "upgrade", "status": 0},
                                {"job": TALLY_JOB, "verb": "upgrade", "status": 0},
                                {"job": TALLY_JOB, "verb": "downgrade", "status": 1, "answer": "refused"},
                                {"job": TALLY_JOB, "verb": "upgrade", "status": 0}])
    last = BATCHES - 1
    _json(folder / "http", [
        *(_request("ingest", url, 100, values[-1].decode(),
                   {"partition": 0, "first_offset": last, "last_offset": last}) | {"key": "k"} for url in "ab"),
        _request("weights", "a", 4900, json.dumps(WEIGHTS), {"from_batch": 50}),
        _request("leader", "a", 1000, "", {"leader": 1, "epoch": 3}),
        _request("leader", "b", 36_000, "", {"leader": 1, "epoch": 4})])
    _json(folder / "faults", [WORKER_FAULT, LEADER_FAULT])
    _json(folder / "terminations", [{"worker": "w", "alone": True, "at_ms": 39_600, "ended_ms": 39_900, "status": 0,
                                     "moving": ["j"], "events": [{"job": "j", "text": "w is leaving; moving 9"}]}])
    _json(folder / "status.json", [{"jobs": jobs}])
    _json(folder / "summary.json", [{"started_ms": 0, "ended_ms": BATCHES * BATCH_MS, "exits": {"reader": 0}}])


def _timed_job(folder: Path, inputs: list[Input]) -> Entry:
    """Windows close a second after the lag has passed."""
    records, last = timed.taken(inputs, BATCHES - 1), BATCHES - 1
    bursts = [row for _, rows in sorted(timed.bursts(records, last).items()) for row in rows]
    late, windows = [], Counter[tuple[int, int, int]]()
    for batch, _, offset, txn, _ in records:
        assert txn
        start_ms = txn.time_ms // timed.WINDOW_MS * timed.WINDOW_MS
        closing = (start_ms + timed.WINDOW_MS + timed.LAG_MS + 1000) // BATCH_MS
        if batch > closing:
            late.append(f"{batch},0,{offset}")
        elif closing <= last:
            windows[closing, txn.merchant, start_ms] += 1
    sales = [f"{batch},-1,0,{shop},{start},{count}" for (batch, shop, start), count in sorted(windows.items())]
    batches = [f"{batch},1,{batch:016x},0,0" for batch in range(BATCHES)]
    for view, rows in (("bursts", bursts), ("sales", sales), ("windows-late", late), ("batches", batches)):
        _both(folder / f"{TIMED_JOB}.{view}", [(0, row) for row in ["header", *rows]])
    _text(folder / f"{TIMED_JOB}.calm", ["header", *batches])
    _text(folder / "shards.bursts.final",
          ("0 0 0 " + json.dumps(dict(zip(timed.BURST_COLUMNS, map(int, row.split(","))))) for row in bursts))
    _text(folder / "shards.batches.final", (
        "0 0 0 " + json.dumps({"batch": batch, "last_batch": batch, "records": 1, "digest": f"{batch:016x}"})
        for batch in range(BATCHES)))
    return {"name": TIMED_JOB, "committed_batch": last, "state": "stopped", "revision": 1}


def _fit_job(folder: Path, inputs: list[Input]) -> Entry:
    dump = folder / f"{FIT_JOB}.input"
    _text(dump, ["header"] + [",".join(map(str, (*record[:3], *record.txn, record.batch % 2)))
                              for record in inputs[:50] if record.txn])
    models = [",".join(map(str, model)) for model in islice(refit.models(refit.load(dump)), 50)]
    for view, rows in (("model", models), ("batches", [f"{batch},1,0" for batch in range(50)])):
        _both(folder / f"{FIT_JOB}.{view}", [(0, row) for row in ["header", *rows]])
    return {"name": FIT_JOB, "committed_batch": 49, "state": "stopped", "revision": 0}


def _tally_job(folder: Path, inputs: list[Input]) -> Entry:
    """It is upgraded at batches 150 and 300."""
    tallies = tally.tallies(inputs, {batch: batch // 150 for batch in range(BATCHES)}, BATCHES - 1)
    for view, rows in (("tallies", [row for rows in tallies.values() for row in rows]),
                       ("batches", [f"{batch},1,0" for batch in range(BATCHES)])):
        _both(folder / f"{TALLY_JOB}.{view}", [(0, row) for row in ["header", *rows]])
    return {"name": TALLY_JOB, "committed_batch": BATCHES - 1, "state": "stopped", "revision": 2}


def _pair_job(folder: Path, inputs: list[Input]) -> Entry:
    for output, batches in pair.counts(inputs, inputs, BATCHES - 1).items():
        rows = [row for rows in batches.values() for row in rows]
        _text(folder / f"{PAIR_JOB}.{output}.final", ["header", *rows])
        _text(folder / f"pair.{output}.final",
              ("0 0 0 " + json.dumps(dict(zip(pair.COLUMNS, map(int, row.split(","))))) for row in rows))
    return {"name": PAIR_JOB, "committed_batch": BATCHES - 1, "state": "stopped"}


def _brief_job(folder: Path, inputs: list[Input]) -> Entry:
    """Batch 99 is committed at 10 s and gone at 21 s. The reader that is overtaken got as far as batch 49."""
    job = {"name": BRIEF_JOB, "first_kept_batch": 100, "parameters": []}
    rows = plain_loop(inputs, job).rows["decisions"]
    text = [",".join(COLUMNS["decisions"]), *(row for batch in range(10, 50) for row in rows.get(batch, []))]
    _text(folder / f"{BRIEF_JOB}.overtaken", text)
    _json(folder / "overtaken.json", [{"from_batch": 10, "status": 1, "stderr": "the oldest batch kept is 100"}])
    _json(folder / "probes", [
        {"answered_ms": 10_100, "oldest": 0, "from_batch": 10, "next_batch": 50, "status": 200, "body": "\n".join(text),
         "batches": ["99,1,0,10000,10009"]},
        {"answered_ms": 21_000, "oldest": 100, "from_batch": 99, "status": 410, "batches": []}])
    return job


def _recomputed(folder: Path) -> None:
    for job in REPLAYED_JOBS:
        batches = [line.split(",")[:3] for line in (folder / f"{job}.batches.final").read_text().splitlines()[1:]]
        rows = [",".join([*cells, str(int(cells[0]) // 150)]) for cells in batches]
        _text(folder / f"{job}.replay", ["header", *rows])
        for kind in ("batches", "replay"):
            _text(folder / f"export-{job}.{kind}", ["header", *rows[10:10 + RESTORE_BATCHES]])
    _json(folder / "restoreds", ({"job": job, "export": f"export-{job}", "first_batch": 10} for job in EXPORTED_JOBS))


def _request(kind: str, url: str, at_ms: int, body: str, answer: Entry) -> Entry:
    return {"kind": kind, "url": url, "path": f"/v1/jobs/{STORE_JOB}/", "sent_ms": at_ms,
            "answered_ms": at_ms + 1, "body": body, "status": 200, "answer": json.dumps(answer)}


def _cells(expected: Expected, output: str) -> list[tuple[int, list[str]]]:
    rows = [(batch, row.split(",", 5 if output == "decisions" else 3))
            for batch, batch_rows in expected.rows[output].items() for row in batch_rows]
    return rows if output == "decisions" else [(batch, cells[:3] + ["bad"] + cells[3:]) for batch, cells in rows]


def _reads(folder: Path, job: str, expected: Expected) -> None:
    for output, columns in COLUMNS.items():
        _both(folder / f"{job}.{output}", [(0, ",".join(columns))] + [
            (batch, ",".join('"' + cell.replace('"', '""') + '"' if '"' in cell else cell for cell in cells))
            for batch, cells in _cells(expected, output)])
    _both(folder / f"{job}.batches", [(0, "header")] + [
        (batch, f"{batch},1,{expected.digest(batch)},{(batch + 1) * BATCH_MS},{(batch + 1) * BATCH_MS + 9}")
        for batch in range(BATCHES)])


def _sink(folder: Path, expected: Expected) -> None:
    for output, columns in COLUMNS.items():
        _both(folder / f"sink.{output}", [
            (batch, "0 0 0 " + json.dumps({column: int(cell) if cell.isdigit() else cell
                                           for column, cell in zip(columns, cells)}))
            for batch, cells in _cells(expected, output)])
    _both(folder / "sink.batches", [
        (batch, "0 0 0 " + json.dumps({"batch": batch, "last_batch": batch, "records": 1,
                                       "digest": expected.digest(batch)})) for batch in range(BATCHES)])


def _both(stem: Path, lines: list[tuple[int, str]]) -> None:
    """The live reader sees each line 150 ms after its batch opened."""
    for reading in ("live", "final"):
        _text(Path(f"{stem}.{reading}"), [line for _, line in lines])
    end, times = 0, []
    for batch, line in lines:
        end += len(line) + 1
        times.append(f"{batch * BATCH_MS + 150} {end}")
    _text(times_of(Path(f"{stem}.live")), times)


def _json(path: Path, entries: Iterable[Entry]) -> None:
    _text(path, map(json.dumps, entries))


def _text(path: Path, lines: Iterable[str]) -> None:
    path.write_text("".join(line + "\n" for line in lines))
