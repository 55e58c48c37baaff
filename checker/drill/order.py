"""A drill of the order of rows in a keyed sink, and the plain loop of OrderJob.java."""

import json
import time
from collections import Counter
from itertools import groupby
from typing import NamedTuple

from outside.jars import build

from .account import BATCH_MS, Account
from .findings import Findings
from .site import HERE, Site

PARTITIONS = 3


class Step(NamedTuple):
    account: int
    nth: int
    batch: int
    partition: int
    offset: int


def keyed_order(site: Site, findings: Findings) -> None:
    """A keyed sink has each key's rows as they were emitted, and a timer's row after those that it followed."""
    job, jar = Account(site, findings, "ordered"), site.folder / "order.jar"
    build(site.takt, jar, HERE / "OrderJob.java", {})
    job.must("submit", jar, *job.source(),
             "--sink", site.cluster.address(job.sink_topic, key="account", partitions=PARTITIONS))
    with job.feeder.feeding():
        time.sleep(40)
    job.drain((1,))
    accounts = {(partition, offset): json.loads(value)["account"] for partition, offset, value in job.story.log}
    sink: dict[int, list[Step]] = {}
    for partition, _, value in job.consume(job.sink_topic):
        row = json.loads(value)
        sink.setdefault(partition, []).append(Step._make(row[name] for name in Step._fields))
    judge(findings, accounts, sink)
    findings.notes.append(f"{job.name}: {sum(map(len, sink.values())):,} rows in {len(sink)} partitions")


def judge(findings: Findings, accounts: dict[tuple[int, int], int], sink: dict[int, list[Step]]) -> None:
    """Takes the account of each place in the log, and each partition of the sink. Those say the records' batches."""
    batches = {(step.partition, step.offset): step.batch for steps in sink.values() for step in steps}
    findings.insist((1,), accounts and accounts.keys() <= batches.keys(), "a record has no row, or none was sent")
    due = plain_loop(sorted((batches[place], *place, account) for place, account in accounts.items()))
    homes = {step.account: partition for partition, steps in sink.items() for step in steps}
    for partition, steps in sink.items():
        own = [step for step in due if homes.get(step.account) == partition]
        first = next(((got, wanted) for got, wanted in zip(steps, own) if got != wanted), None)
        findings.require((17,) if Counter(steps) == Counter(own) else (1, 17), steps == own,
                         f"partition {partition} has {len(steps)} rows of {len(own)}; first got and due: {first}")


def plain_loop(records: list[tuple[int, int, int, int]]) -> list[Step]:
    """Takes each record's batch, partition, offset and account, in that order."""
    due, made = [], Counter[int]()
    for batch, group in groupby(records, lambda record: record[0]):
        calls = [(account, partition, offset) for _, partition, offset, account in group for _ in range(2)]
        calls += [(account, -1, batch * BATCH_MS) for account in sorted({call[0] for call in calls})]
        for account, partition, offset in calls:
            made[account] += 1
            due.append(Step(account, made[account], batch, partition, offset))
    return due
