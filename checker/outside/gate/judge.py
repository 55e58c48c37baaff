"""Holds the job's input, its sink and what each cluster has committed against the loop."""

import csv
import json
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Iterable, Iterator

from ..outputs import batches_of
from ..record import Entry, entries
from ..verdict import Verdict
from . import answers_judge
from .loop import CHANGES, Due, Message, Place, Truth, messages, partition_of, plain_loop
from .plan import BATCH_MS, JOB, MERCHANTS, OUTPUTS, PAYS, SHADOWS_CODE, SINK_PARTITIONS

# The exit status of the command `timeout`.
TIMED_OUT = 124


def judge_gate(folder: Path) -> Verdict:
    verdict, plan = Verdict(), next(entries(folder / "plan.json"))
    steering, calls, looks = (list(entries(folder / name)) for name in ("steering", "calls", "looks"))
    jobs = [next(entries(path)) for path in sorted(folder.glob("?.job.json"))]
    log = {(first + message.partition, message.offset): message
           for first, topic in ((0, PAYS), (CHANGES, MERCHANTS)) for message in messages(folder / topic)}
    _judge_produced(verdict, log, entries(folder / "produced"))
    if not answers_judge.judge_what_is_stored(verdict, log, calls):
        return verdict
    rows = [row for output in OUTPUTS for row in _rows_of_topic(folder / f"sink.{output}.final")]
    batch_of = {place: row["batch"] for row in rows if (place := (row["partition"], row["offset"])) in log}
    origin_ms = batches_of(folder / "0.batches")[0].closed_at_ms - BATCH_MS
    _judge_cuts(verdict, log, batch_of, origin_ms)
    limits = {json.loads(step["answer"])["from_batch"]: step["value"] for step in steering
              if step["verb"] == "set" and step["status"] == 200}
    truth = plain_loop(log, batch_of, limits, _codes(verdict, rows, steering, origin_ms), plan["kept"])
    for reading in ("live", "final"):
        _judge_sink(verdict, folder, reading, truth, jobs[-1]["committed_batch"])
    for site, job in enumerate(jobs):
        _judge_store(verdict, folder, site, job, truth)
    verdict.note(1, f"{JOB}: {len(log):,} records in {jobs[-1]['committed_batch'] + 1:,} batches, with"
                    f" {sum(message.value is None for message in log.values()):,} tombstones and {len(limits)} limits")
    answers_judge.judge_answers(verdict, log, truth, calls, jobs)
    answers_judge.judge_looks(verdict, truth, looks, calls)
    answers_judge.judge_tokens(verdict, steering, calls, looks)
    if +Counter(jobs[-1]["counters"]) != truth.counters(jobs[-1]["committed_batch"]):
        verdict.breach(6, f"the counters end at {jobs[-1]['counters']}, which are not those of the rows")
    for step in (step for step in steering if step["verb"] == "state on disk"):
        report = verdict.note if step["bytes"] else verdict.breach
        report(1, f"the workers had {step['bytes']:,} bytes of state on disk")
    if plan["archive"]:
        _judge_ending(verdict, steering, calls, jobs)
    return verdict


def _judge_produced(verdict: Verdict, log: dict[Place, Message], produced: Iterable[Entry]) -> None:
    stored = Counter((message.key, message.trace, message.value) for message in log.values() if message.trace)
    for sent in produced:
        copies = stored.pop((sent["key"], sent["trace"], sent["value"]), 0)
        if copies > 1 or not (copies or sent["error"]):
            verdict.breach(3, f"{sent} is in the log {copies} times")
    for stranger in stored:
        verdict.breach(3, f"{stranger} is in the log, though it was never sent")


def _judge_cuts(verdict: Verdict, log: dict[Place, Message], batch_of: dict[Place, int], origin_ms: int) -> None:
    earliest: Counter[int] = Counter()
    highest: Counter[int] = Counter()
    late = 0
    for place, message in sorted(log.items()):
        highest[place[0]] = max(highest[place[0]], (message.stamp - origin_ms) // BATCH_MS)
        if place not in batch_of:
            verdict.breach(3, f"{JOB}: {message} is in the log but in no output")
            continue
        if batch_of[place] < max(earliest[place[0]], highest[place[0]]):
            verdict.breach(2, f"{JOB}: {message} is in batch {batch_of[place]}, before its turn")
        earliest[place[0]] = batch_of[place]
        late += batch_of[place] > highest[place[0]]
    verdict.note(1, f"{JOB}: {late:,} records are in a later batch than that of their broker's stamp")


def _codes(verdict: Verdict, rows: list[Entry], steering: list[Entry], origin_ms: int) -> dict[int, int]:
    """Rows name their code. It never goes back, and a batch that opens after a confirmed upgrade has the new."""
    codes = dict(sorted((row["batch"], row["code"]) for row in rows if "code" in row))
    if any(before > after for before, after in pairwise(codes.values())):
        verdict.breach(1, f"{JOB} went back to older code")
    if any(step["verb"] == "upgrade" and step["status"] == TIMED_OUT for step in steering):
        verdict.breach(1, f"an upgrade of {JOB} did not end")
    confirmed = [step for step in steering if step["verb"] == "upgrade" and step["status"] == 0]
    for step in confirmed:
        if any(code < step["code"] for batch, code in codes.items()
               if origin_ms + batch * BATCH_MS > step["answered_ms"]):
            verdict.breach(1, f"{JOB} ran older code after its upgrade to {step['code']}")
    verdict.note(1, f"{JOB}: {len(confirmed)} upgrades were confirmed")
    if promotions := [step for step in steering if step.get("promotion")]:
        first = min((batch for batch, code in codes.items() if code >= SHADOWS_CODE), default=None)
        if promotions[-1]["status"] or first is None:
            verdict.breach(1, f"the shadow of {JOB} was not promoted: {promotions[-1]['answer']}")
        else:
            verdict.note(1, f"{JOB}: its shadow's code and state ran from batch {first:,}, at try {len(promotions)}")
    return codes


def _rows_of_topic(path: Path) -> Iterator[Entry]:
    for message in messages(path):
        beside = {"@key": message.key, "@headers": message.trace and f"trace={message.trace}"}
        yield json.loads(message.value or "") | {name: text for name, text in beside.items() if text}


def _judge_rows(verdict: Verdict, promise: int, reader: str, rows: Iterable[Due], truth: Truth, batches: range) -> None:
    due = {place for place, each in truth.rows.items() if each.row["batch"] in batches}
    for output, row in rows:
        place = (int(row["partition"]), int(row["offset"]))
        if place not in due:
            verdict.breach(promise, f"{reader} has {row} twice, or for no record")
        elif not answers_judge.is_row(output, row, truth.rows[place]):
            verdict.breach(promise, f"{reader} has {row} in the place of {truth.rows[place]}")
        due.discard(place)
    if due:
        verdict.breach(promise, f"{reader} lacks {len(due)} rows, such as {truth.rows[min(due)]}")


def _judge_sink(verdict: Verdict, folder: Path, reading: str, truth: Truth, last_batch: int) -> None:
    reader = f"{JOB}'s {reading} sink"
    paths = {output: folder / f"sink.{output}.{reading}" for output in OUTPUTS}
    rows = (Due(output, row) for output, path in paths.items() for row in _rows_of_topic(path))
    _judge_rows(verdict, 1, reader, rows, truth, range(last_batch + 1))
    for output, path in paths.items():
        latest: dict[int, tuple[int, ...]] = {}
        for message in messages(path):
            row = json.loads(message.value or "")
            turn = (row["batch"], row["partition"], row["offset"]) if output == "decisions" else (row["batch"],)
            if turn < latest.get(message.partition, turn):
                verdict.breach(2, f"{reader} has {turn} after {latest[message.partition]}")
            latest[message.partition] = turn
            if message.key and message.partition != partition_of(message.key.encode(), SINK_PARTITIONS):
                verdict.breach(2, f"{reader} has the key {message.key} in partition {message.partition}")
    next_batch = 0
    for marker in _rows_of_topic(folder / f"sink.batches.{reading}"):
        batches = range(marker["batch"], marker["last_batch"] + 1)
        if (batches.start, marker["records"]) != (next_batch, sum(truth.records[batch] for batch in batches)):
            verdict.breach(2, f"{reader} lists {marker} where batch {next_batch} was due")
        next_batch = batches.stop
    if next_batch != last_batch + 1:
        verdict.breach(2, f"{reader} ends before batch {next_batch}, the job after {last_batch}")


def _judge_store(verdict: Verdict, folder: Path, site: int, job: Entry, truth: Truth) -> None:
    """A cluster may have committed more between its status and the reads."""
    batches = range(job["first_batch"], job["committed_batch"] + 1)

    def rows() -> Iterator[Due]:
        for output in OUTPUTS:
            with (folder / f"{site}.{output}").open(newline="") as file:
                yield from (Due(output, row) for row in csv.DictReader(file) if int(row["batch"]) < batches.stop)

    _judge_rows(verdict, 7 if site else 1, f"the store of {JOB} on cluster {site}", rows(), truth, batches)


def _judge_ending(verdict: Verdict, steering: list[Entry], calls: list[Entry], jobs: list[Entry]) -> None:
    """The sink as a whole is judged with the first two promises."""
    at_ms = {(step["verb"], step["site"]): step["at_ms"] for step in steering if "at_ms" in step}
    if jobs[0]["state"] != "failed" or "taken over" not in jobs[0]["failure"]:
        verdict.breach(7, f"the job of the cluster that woke is {jobs[0]['state']}: {jobs[0]['failure']}")
    first_sent_ms = answers_judge.first_sent_ms(calls)
    fresh = [call for call in calls if call["status"] == 200 and call["sent_ms"] == first_sent_ms[call["key"]]]
    halfway_ms = (at_ms["store frozen", 0] + at_ms["cluster frozen", 0]) // 2
    if not any(halfway_ms < call["sent_ms"] < at_ms["cluster frozen", 0] for call in fresh):
        verdict.breach(7, "no new call was decided while the store was away")
    for site, job in enumerate(jobs[1:], 1):
        decided = sum(call["site"] == site for call in fresh)
        if not decided:
            verdict.breach(7, f"restored job {site} decided no new call")
        verdict.note(7, f"restored job {site} began at batch {job['first_batch']:,}, was on time"
                        f" {(at_ms['restored', site] - at_ms['restore', site]) / 1000:.0f} s after its submit began,"
                        f" and decided {decided:,} new calls")
