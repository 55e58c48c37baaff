"""Promise 5: latency before the first fault, and catch-up after a fault of one worker."""

from typing import NamedTuple

from .record import Entry
from .verdict import Verdict

LATENCY_MS = 400
CATCH_UP_MS = 10_000
WARM_UP_MS = 15_000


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
