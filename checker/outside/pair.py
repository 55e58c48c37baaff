"""Promises 1 and 2 for PairJob.java, which has two sources and two sinks."""

from collections import Counter
from pathlib import Path
from typing import Iterable

from . import inputs, outputs
from .outputs import Input
from .record import PAIR_JOB, PAIR_TOPICS, job_of, lines
from .verdict import Verdict

PARTITIONS_A_SOURCE = 10_000
KEYS = 64
COLUMNS = ("batch", "partition", "offset", "txn_id", "count")


def counts(topic: Iterable[Input], log: Iterable[Input], last_batch: int) -> dict[str, dict[int, list[str]]]:
    """In each batch, a key gets the topic's records before the log's."""
    both = [*topic, *(record._replace(partition=PARTITIONS_A_SOURCE + record.partition) for record in log)]
    seen: Counter[int] = Counter()
    rows: dict[str, dict[int, list[str]]] = {output: {} for output in PAIR_TOPICS}
    for batch, partition, offset, txn, _ in sorted(both, key=lambda record: record[:3]):
        if txn and batch <= last_batch:
            key = txn.amount_cents % KEYS
            seen[key] += 1
            for output in ("counts",) if seen[key] % 10 else PAIR_TOPICS:
                rows[output].setdefault(batch, []).append(f"{batch},{partition},{offset},{txn.txn_id},{seen[key]}")
    return rows


def judge_pair_job(verdict: Verdict, folder: Path, topic: list[Input]) -> None:
    """`topic` is cut as the fraud job cut it, since both jobs follow the same stored cuts."""
    job = job_of(folder, PAIR_JOB)
    due = counts(topic, inputs.read_dump(folder / "small.input"), job["committed_batch"])
    for output in PAIR_TOPICS:
        stored = [line.decode() for line in lines(folder / f"{PAIR_JOB}.{output}.final")][1:]
        outputs.judge_rows(verdict, f"{PAIR_JOB}.{output}", stored, due[output])
        published = (",".join(str(value[column]) for column in COLUMNS)
                     for value in outputs.values_of_topic(folder / f"pair.{output}.final"))
        outputs.judge_rows(verdict, f"the sink of {output}", published, due[output])
    if job["state"] != "stopped" or not due["tenths"]:
        verdict.breach(1, f"{PAIR_JOB} is {job['state']} after batch {job['committed_batch']}")
    verdict.note(1, f"{PAIR_JOB}: {sum(map(len, due['counts'].values())):,} rows from two sources")
