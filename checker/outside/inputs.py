"""Promise 3: what producers were told, against the log, and the log against the job's output."""

import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple

from .fraud import BATCH_MS, Transaction, decode
from .outputs import Input
from .record import Entry, lines
from .verdict import Verdict

Place = tuple[int, int]
NOTHING_STORED = (307, 400, 409, 413, 415, 429)
# How long a producer may take to report its new epoch.
NOTICE_MS = 1000
# librdkafka gives this for a record whose own answer was lost, once a later answer shows it to be stored.
UNKNOWN_OFFSET = -1001
# Only a timestamp over 200 ms ahead may be ignored. Half of that is left for the error of the recorder's clock.
AHEAD_MS = 100
# At the lowest quota, 128 KiB/s, the largest request costs its producer 8 s.
STALL_SECONDS = 30


class Logged(NamedTuple):
    timestamp_ms: int
    value: bytes


def read_log(path: Path) -> dict[Place, Logged]:
    parts = (line.split(b" ", 3) for line in lines(path))
    return {(int(partition), int(offset)): Logged(int(ms), value) for partition, offset, ms, value in parts}


def read_dump(path: Path) -> Iterator[Input]:
    rows = lines(path)
    next(rows)
    for row in rows:
        cells = row.split(b",")
        txn = Transaction(*map(int, cells[3:11])) if cells[3] else None
        yield Input(int(cells[0]), int(cells[1]), int(cells[2]), txn, None)


def judge_acknowledgements(verdict: Verdict, log: dict[Place, Logged], produced: Iterable[Entry],
                           ingests: list[Entry], renamings: list[Entry]) -> None:
    may_be_stored: set[bytes] = set()
    renamed_with: set[bytes] = set()
    unplaced: list[tuple[str, int, bytes]] = []
    tally: Counter[str] = Counter()

    def acknowledged(client: str, place: Place, value: bytes) -> None:
        tally[f"acknowledged by {client}"] += 1
        if place not in log or log[place].value != value:
            verdict.breach(3, f"{client} acknowledged {value!r} at {place}, which holds {log.get(place)}")

    for sent in produced:
        value = sent["value"].encode("latin-1")
        may_be_stored.add(value)
        client = f"Kafka with {sent['in_flight']} in flight"
        if any(sent["due_ms"] <= renaming["at_ms"] <= sent["answered_ms"] + NOTICE_MS
               for renaming in renamings if renaming["in_flight"] == sent["in_flight"]):
            renamed_with.add(value)
        if sent["error"]:
            tally[f"not acknowledged by {client}"] += 1
        elif sent["offset"] == UNKNOWN_OFFSET:
            unplaced.append((client, sent["partition"], value))
        else:
            acknowledged(client, (sent["partition"], sent["offset"]), value)
    sought = {value for _, _, value in unplaced}
    found = {(place[0], logged.value): place for place, logged in log.items() if logged.value in sought}
    for client, partition, value in unplaced:
        acknowledged(client, found.get((partition, value), (partition, UNKNOWN_OFFSET)), value)
    for request in ingests:
        values = request["body"].encode().split(b"\n")
        if request["status"] not in NOTHING_STORED:
            may_be_stored.update(values)
        if request["status"] == 200:
            answer = json.loads(request["answer"])
            # Another producer's records may lie between a request's first and last.
            places = {log[place].value: place for offset in range(answer["first_offset"], answer["last_offset"] + 1)
                      if (place := (answer["partition"], offset)) in log}
            for index, value in enumerate(values):
                acknowledged("HTTP", places.get(value, (answer["partition"], answer["first_offset"] + index)), value)
            offsets = [places[value] for value in values if value in places]
            if offsets != sorted(offsets):
                verdict.breach(3, f"the records of the ingest {answer} are out of order")
        else:
            tally[f"with HTTP {request['status'] or 'unanswered'}"] += len(values)
    for value, copies in Counter(logged.value for logged in log.values()).items():
        if copies > 1:
            verdict.breach(3, f"{value!r} was sent once, and is in the log {copies} times"
                              + "; its producer took a new epoch meanwhile" * (value in renamed_with))
        if value not in may_be_stored:
            verdict.breach(3, f"{value!r} is in the log, though it was refused or never sent")
    if not tally["acknowledged by HTTP"] or any(
            tally[what.removeprefix("not ")] <= count for what, count in tally.items() if what.startswith("not ")):
        verdict.breach(3, "so little was acknowledged that the run does not test this promise")
    verdict.note(3, "records " + "; ".join(f"{what}: {count:,}" for what, count in sorted(tally.items())))


def judge_stalls(verdict: Verdict, produced: Iterable[Entry], ingests: list[Entry], faults: list[Entry]) -> None:
    """A quota may slow a producer, but not stop it. Only seconds without a fault in which ingest stored count."""
    open_seconds = {request["answered_ms"] // 1000 for request in ingests if request["status"] == 200
                    and not any(fault["at_ms"] <= request["answered_ms"] <= fault["until_ms"] for fault in faults)}
    acknowledged: defaultdict[int, set[int]] = defaultdict(set)
    for sent in produced:
        acknowledged[sent["in_flight"]].update([] if sent["error"] else [sent["answered_ms"] // 1000])
    for in_flight, seconds in sorted(acknowledged.items()):
        stall = longest = 0
        for second in sorted(open_seconds | seconds):
            stall = 0 if second in seconds else stall + 1
            longest = max(longest, stall)
        report = verdict.breach if longest >= STALL_SECONDS else verdict.note
        report(3, f"while ingest stored, the producer with {in_flight} in flight had no ack for up to {longest} s")


def judge_keys(verdict: Verdict, ingests: list[Entry]) -> None:
    """That each request is in the log once is judged with all other input."""
    keyed = [request for request in ingests if request.get("key")]
    answers: dict[str, str] = {}
    for request in keyed:
        if request["status"] == 422:
            verdict.breach(3, f"{request['key']} was refused as another request's key")
        if request["status"] == 200 and answers.setdefault(request["key"], request["answer"]) != request["answer"]:
            verdict.breach(3, f"{request['key']} got {answers[request['key']]}, and then {request['answer']}")
    if not answers:
        verdict.breach(3, "no request with a key was acknowledged, so keys are not tested")
    unsure = sum(request["status"] not in (200, *NOTHING_STORED) for request in keyed)
    verdict.note(3, f"{len(answers):,} requests with keys were sent {len(keyed):,} times; {unsure:,} left a doubt")


def stamped_by_a_wrong_clock(log: dict[Place, Logged], ingests: list[Entry], faults: list[Entry]) -> set[bytes]:
    """The records that a coordinator ingested once a clock was wrong, and stamped ahead of their request."""
    starts_ms = [fault["at_ms"] for fault in faults if fault.get("skew_ms")]
    sent_ms = {value: request["sent_ms"] for request in ingests
               if starts_ms and request["answered_ms"] >= min(starts_ms)
               for value in request["body"].encode().split(b"\n")}
    return {value for timestamp_ms, value in log.values()
            if value in sent_ms and timestamp_ms > sent_ms[value] + AHEAD_MS}


def cut_into_batches(verdict: Verdict, log: dict[Place, Logged], rows: Iterable[str], origin_ms: int,
                     late_by_status: int, maybe_ahead: set[bytes]) -> list[Input]:
    """Gives each record the batch that its row names, since the stored cuts decide a late record's batch.

    All others must be in the batch of their partition's highest timestamp so far. The timestamps of
    `maybe_ahead` are from a wrong clock, and may or may not have been ignored.
    """
    batches = {(int(cells[1]), int(cells[2])): int(cells[0]) for cells in (row.split(",", 3) for row in rows)}
    highest_ms: Counter[int] = Counter()
    highest_of_all_ms: Counter[int] = Counter()
    latest_batch: Counter[int] = Counter()
    inputs, late, surely_late = [], 0, 0
    for (partition, offset), (timestamp_ms, value) in sorted(log.items()):
        highest_of_all_ms[partition] = max(highest_of_all_ms[partition], timestamp_ms)
        if value not in maybe_ahead:
            highest_ms[partition] = max(highest_ms[partition], timestamp_ms)
        batch = batches.get((partition, offset))
        if batch is None:
            verdict.breach(3, f"partition {partition}, offset {offset} is in the log but in no output")
            continue
        due = (highest_ms[partition] - origin_ms) // BATCH_MS
        if batch < max(due, latest_batch[partition]):
            verdict.breach(2, f"partition {partition}, offset {offset} is in batch {batch}, before its turn")
        late += batch > due
        surely_late += batch > (highest_of_all_ms[partition] - origin_ms) // BATCH_MS
        latest_batch[partition] = batch
        inputs.append(Input(batch, partition, offset, decode(value), value))
    if not surely_late <= late_by_status <= late:
        verdict.breach(1, f"{late} records are in a later batch than their own; status says {late_by_status}")
    verdict.note(1, f"{late_by_status:,} records reached the log after their batch had closed, and went in a later one")
    return sorted(inputs, key=lambda record: record[:3])
