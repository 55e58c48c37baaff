"""Promise 5: latency before the first fault, catch-up after a fault of one worker, and handovers."""

import re
from typing import NamedTuple

from .record import Entry
from .verdict import Verdict

LATENCY_MS = 400
CATCH_UP_MS = 10_000
WARM_UP_MS = 15_000
HANDOVER_MS = 60_000
# For the process to end, and for the recorder to notice.
EXIT_MS = 2_000


class Sample(NamedTuple):
    due_ms: int
    seen_ms: int


def judge_timing(verdict: Verdict, path: str, samples: list[Sample], summary: Entry, faults: list[Entry],
                 binding: bool) -> None:
    def miss(what: str) -> None:
        if binding:
            verdict.breach(5, what)
        else:
            verdict.excuse(5, what)

    start_ms = summary["started_ms"] + WARM_UP_MS
    end_ms = min([fault["at_ms"] - LATENCY_MS for fault in faults] + [summary["ended_ms"]])
    steady = sorted(seen_ms - due_ms for due_ms, seen_ms in samples if start_ms <= due_ms < end_ms)
    if not steady:
        verdict.breach(5, f"{path}: nothing was measured between the warm-up and the first fault")
        return
    p50, p99, p999 = (steady[int(len(steady) * share)] for share in (0.5, 0.99, 0.999))
    verdict.note(5, f"{path}: p50 {p50}, p99 {p99}, p99.9 {p999}, worst {steady[-1]} ms"
                    f" over {(end_ms - start_ms) // 1000} s")
    if p99 >= LATENCY_MS:
        miss(f"{path}: p99 is {p99} ms")
    slow = [sample for sample in samples if sample.seen_ms - sample.due_ms >= LATENCY_MS]
    for fault in faults:
        if fault["roles"] == ["worker"] and fault["until_ms"] - fault["at_ms"] > CATCH_UP_MS:
            first_ms, last_ms = fault["at_ms"] - LATENCY_MS, fault["until_ms"] - LATENCY_MS
            took_ms = max((seen_ms - fault["at_ms"] for due_ms, seen_ms in slow if first_ms <= due_ms < last_ms),
                          default=0)
            verdict.note(5, f"{path}: caught up {took_ms} ms after '{fault['what']}'")
            if took_ms > CATCH_UP_MS:
                miss(f"{path}: catch-up took {took_ms} ms")


def judge_terminations(verdict: Verdict, terminations: list[Entry], samples: list[Sample]) -> None:
    """Lateness is only reported, since the side jobs take all the cores that they get."""
    for each in terminations:
        took_ms = each["ended_ms"] - each["at_ms"]
        end = "still ran" if each["status"] is None else f"ended with status {each['status']}"
        what = f"{each['worker']} {end} {took_ms} ms after SIGTERM" + ("" if each["alone"] else " and a leader's death")
        if each["status"] != 0 or took_ms > HANDOVER_MS + EXIT_MS:
            verdict.breach(5, what)
        for event in each["events"]:
            if event["job"] in each["moving"] and re.match(f"{each['worker']} is lost;.* rebuilding", event["text"]):
                verdict.breach(5, f"{event['job']} was not handed over: {event['text']}")
        worst_ms = max((seen_ms - due_ms for due_ms, seen_ms in samples
                        if each["at_ms"] <= due_ms < each["ended_ms"] + EXIT_MS), default=0)
        verdict.note(5, f"{what}; meanwhile Kafka to Kafka took at most {worst_ms} ms")
