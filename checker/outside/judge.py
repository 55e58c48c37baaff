"""Holds a record against the promises. It needs no cluster."""

import json
from concurrent.futures import ProcessPoolExecutor
from itertools import chain
from pathlib import Path

from . import inputs, leaders, order, outputs, pair, recomputed_judge, retention_judge, side_judge
from .fraud import BATCH_MS
from .gate.judge import judge_gate
from .gate.plan import JOB as GATE_JOB
from .record import (BACKFILL_JOB, JOBS, KAFKA_JOB, SHARDED_TOPICS, SINK_TOPICS, STORE_JOB, Entry,
                     begun_by_first_release, entries, first_new_revision, job_of, timed_lines)
from .timing import Sample, judge_terminations, judge_timing
from .verdict import Verdict

READINGS = ("live", "final")


def judge(folder: Path, timing_binds: bool) -> Verdict:
    verdict = Verdict()
    with ProcessPoolExecutor(6) as pool:
        for part in (pool.submit(judge_kafka_job, folder), pool.submit(judge_store_job, folder),
                     pool.submit(side_judge.judge_timed_job, folder), pool.submit(side_judge.judge_fit_job, folder),
                     pool.submit(judge_leaders, folder), pool.submit(judge_run, folder, timing_binds),
                     pool.submit(side_judge.judge_tally_job, folder),
                     pool.submit(recomputed_judge.judge_recomputed, folder),
                     pool.submit(retention_judge.judge_brief_job, folder),
                     *(pool.submit(judge_gate, gate) for gate in folder.glob("gate"))):
            verdict.include(part.result())
    return verdict


def _requests(folder: Path, kind: str) -> list[Entry]:
    return [request for request in entries(folder / "http") if request["kind"] == kind]


def _summary(folder: Path) -> Entry:
    return next(entries(folder / "summary.json"))


def _faults_under_load(folder: Path) -> list[Entry]:
    """Without those of a promotion, which comes before the fraud jobs."""
    started_ms = _summary(folder)["started_ms"]
    return [fault for fault in entries(folder / "faults") if fault["at_ms"] >= started_ms]


def judge_leaders(folder: Path) -> Verdict:
    verdict = Verdict()
    leaders.judge_epochs(verdict, _requests(folder, "leader"), _faults_under_load(folder))
    for name in JOBS:
        leaders.judge_weights(verdict, _requests(folder, "weights"), job_of(folder, name))
    return verdict


def judge_run(folder: Path, timing_binds: bool) -> Verdict:
    verdict = Verdict()
    summary, faults = _summary(folder), _faults_under_load(folder)
    for reader, status in summary["exits"].items():
        if status:
            verdict.breach(2, f"the reader of {reader} ended with status {status}")
    for fault in entries(folder / "faults"):
        if "breach" in fault:
            verdict.breach(5, f"{fault['what']}: {fault['breach']}")
    if not summary.get("has_transactions") and not any(fault.get("skew_ms") for fault in faults):
        _judge_order(verdict, folder, summary)
    if summary.get("twin") == "on":
        _judge_pairs(verdict, faults)
    verdict.note(2, f"{len(faults)} rounds of faults in {(summary['ended_ms'] - summary['started_ms']) // 1000} s")
    kafka_samples = _kafka_samples(folder)
    judge_timing(verdict, "Kafka to Kafka", kafka_samples, summary, faults, timing_binds)
    judge_timing(verdict, "synthetic log to store, each batch's oldest record", _store_samples(folder), summary,
                 faults, timing_binds)
    if (folder / "terminations").exists():
        judge_terminations(verdict, list(entries(folder / "terminations")), kafka_samples)
    inputs.judge_stalls(verdict, entries(folder / "produced"), _requests(folder, "ingest"), faults)
    return verdict


def _judge_order(verdict: Verdict, folder: Path, summary: Entry) -> None:
    spread_ms = int((folder / "clocks").read_text()) if (folder / "clocks").exists() else 0
    sinks = [[folder / f"{sink}.{view}.final" for view in topics]
             for sink, topics in (("sink", SINK_TOPICS), ("shards", SHARDED_TOPICS))]
    if not summary.get("has_gate"):
        for topics in sinks:
            order.judge_order_of_arrival(verdict, topics, spread_ms)
    elif not sum(order.judge_order_of_sight(verdict, topics, spread_ms) for topics in sinks) and summary["together"]:
        verdict.breach(2, "no batch was written ahead, so the run does not test the gate")


def _judge_pairs(verdict: Verdict, faults: list[Entry]) -> None:
    """A round notes the jobs that had a pair as it began."""
    rounds = [fault["paired"] for fault in faults if "paired" in fault]
    for job in (*JOBS, GATE_JOB) if rounds else ():
        had = sum(job in paired for paired in rounds)
        report = verdict.breach if 2 * had < len(rounds) else verdict.note
        report(5, f"{job} had pairs at the start of {had} of {len(rounds)} rounds")


def judge_store_job(folder: Path) -> Verdict:
    verdict, job = Verdict(), job_of(folder, STORE_JOB)
    _judge_reads(verdict, folder, job, outputs.plain_loop(inputs.read_dump(folder / f"{STORE_JOB}.input"), job))
    return verdict


def judge_kafka_job(folder: Path) -> Verdict:
    verdict, job = Verdict(), job_of(folder, KAFKA_JOB)
    log = inputs.read_log(folder / f"{KAFKA_JOB}.input")
    inputs.judge_acknowledgements(verdict, log, entries(folder / "produced"), _requests(folder, "ingest"),
                                  list(entries(folder / "renamed")))
    inputs.judge_keys(verdict, _requests(folder, "ingest"))
    origin_ms = outputs.batches_of(folder / f"{KAFKA_JOB}.batches.final")[0].closed_at_ms - BATCH_MS
    rows = chain.from_iterable(outputs.rows_of_read(folder / f"{KAFKA_JOB}.{output}.{reading}", output, False)
                               for output in outputs.COLUMNS for reading in READINGS)
    maybe_ahead = inputs.stamped_by_a_wrong_clock(log, _requests(folder, "ingest"), list(entries(folder / "faults")))
    records = inputs.cut_into_batches(verdict, log, rows, origin_ms, job["late"], maybe_ahead)
    if begun_by_first_release(folder):
        _judge_backfill_without_early_cuts(verdict, folder)
    else:
        _judge_backfill(verdict, folder, job, records)
        pair.judge_pair_job(verdict, folder, records)
    expected = outputs.plain_loop(records, job)
    _judge_reads(verdict, folder, job, expected)
    for reading in READINGS:
        for output in outputs.COLUMNS:
            path = folder / f"sink.{output}.{reading}"
            outputs.judge_rows(verdict, path.name, outputs.rows_of_topic(path, output), expected.rows[output])
        outputs.judge_markers(verdict, folder / f"sink.batches.{reading}", job["committed_batch"], expected)
    return verdict


def _judge_backfill(verdict: Verdict, folder: Path, job: Entry, records: list[outputs.Input]) -> None:
    """It must put each record in the batch that the live job chose. It has the default weights."""
    batches = outputs.batches_of(folder / f"{BACKFILL_JOB}.batches")
    outputs.judge_batches(verdict, batches, batches, job | {"name": BACKFILL_JOB},
                          outputs.plain_loop(records, {"parameters": []}))
    verdict.note(1, f"{BACKFILL_JOB}: {len(batches):,} batches were compared with the live job's")


def _judge_backfill_without_early_cuts(verdict: Verdict, folder: Path) -> None:
    """Only batches after the live job's first with stored cuts must be as large as the live job's."""
    refused = next(entries(folder / "refused.json"))
    if not refused["status"] or "lost_cuts" not in refused["stderr"]:
        verdict.breach(1, f"a backfill of input whose cuts are lost was not refused by name: {refused}")
    first_new = first_new_revision(folder, KAFKA_JOB) or 0
    later = [batch for batch, revision in side_judge.revisions_of(folder, KAFKA_JOB).items() if revision >= first_new]
    live, backfill = ({batch.number: batch.records for batch in outputs.batches_of(folder / name)}
                      for name in (f"{KAFKA_JOB}.batches.final", f"{BACKFILL_JOB}.batches"))
    unlike = [batch for batch in later[1:] if live.get(batch) != backfill.get(batch)]
    if unlike or not later or sum(live.values()) != sum(backfill.values()):
        verdict.breach(1, f"{BACKFILL_JOB} has {sum(backfill.values())} records of {sum(live.values())}; of"
                          f" {len(later)} batches with stored cuts, {len(unlike)} differ: {unlike[:5]}")
    verdict.note(1, f"{BACKFILL_JOB}: the sizes of {len(later[1:]):,} batches were compared with the live job's")


def _judge_reads(verdict: Verdict, folder: Path, job: Entry, expected: outputs.Expected) -> None:
    name = job["name"]
    for reading in READINGS:
        for output in outputs.COLUMNS:
            path = folder / f"{name}.{output}.{reading}"
            rows = outputs.rows_of_read(path, output, with_record=name == KAFKA_JOB)
            outputs.judge_rows(verdict, path.name, rows, expected.rows[output])
    live, final = (outputs.batches_of(folder / f"{name}.batches.{reading}") for reading in READINGS)
    outputs.judge_batches(verdict, live, final, job, expected)
    if (path := folder / f"{name}.batches.before").exists():
        before = outputs.batches_of(path)
        if not before or before != final[:len(before)]:
            verdict.breach(1, f"{name}: the batches that the earlier build showed have changed")
    verdict.note(1, f"{name}: {expected.records.total():,} records in {len(final):,} batches")


def _kafka_samples(folder: Path) -> list[Sample]:
    """From a record's place in the producer's schedule until the consumer has its decision."""
    due_ms = {(sent["partition"], sent["offset"]): sent["due_ms"]
              for sent in entries(folder / "produced") if not sent["error"]}
    samples = []
    for seen_ms, line in timed_lines(folder / "sink.decisions.live"):
        row = json.loads(line.split(b" ", 3)[3])
        if (place := (row["partition"], row["offset"])) in due_ms:
            samples.append(Sample(due_ms[place], seen_ms))
    return samples


def _store_samples(folder: Path) -> list[Sample]:
    """From a batch's opening until the reader has its last row."""
    origin_ms = outputs.batches_of(folder / f"{STORE_JOB}.batches.final")[0].closed_at_ms - BATCH_MS
    rows = timed_lines(folder / f"{STORE_JOB}.decisions.live")
    next(rows)
    seen_ms = {int(row[:row.index(b",")]): ms for ms, row in rows}
    return [Sample(origin_ms + batch * BATCH_MS, ms) for batch, ms in seen_ms.items()]
