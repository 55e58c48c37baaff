"""Promise 2 across a sink's partitions and topics. A record's timestamp is when its broker appended it."""

import json
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple

from .record import lines, timed_lines
from .verdict import Verdict


class Event(NamedTuple):
    """A marker has the last batch that it lists, and sorts after that batch's rows."""

    batch: int
    is_marker: bool
    ms: int


def judge_order_of_arrival(verdict: Verdict, topics: list[Path], spread_ms: int) -> None:
    """Without the gate, nothing is appended before a row that it should follow. Clocks differ by `spread_ms`."""
    appends = _appends(topics)
    for event, early_ms in _early(appends, appends, spread_ms):
        verdict.breach(2, f"{topics[0].name}: {_name(event)} arrived {early_ms} ms before a row that it should follow")


def judge_order_of_sight(verdict: Verdict, topics: list[Path], spread_ms: int) -> int:
    """With the gate it may be, but no consumer gets it that early. Returns how many were appended early."""
    appends = _appends(topics)
    for path in topics:  # A consumer that got nothing would prove nothing.
        if sorted(lines(path.with_suffix(".live"))) != sorted(lines(path)):
            verdict.breach(1, f"{path.with_suffix('.live').name} has other records than a later consumer got")
    sights = [_event(line, ms) for path in topics for ms, line in timed_lines(path.with_suffix(".live"))]
    for event, early_ms in _early(sights, appends, spread_ms):
        verdict.breach(2, f"{topics[0].name}: a consumer had {_name(event)} {early_ms} ms before the append of a row"
                          " that it should follow")
    ahead = sum(1 for _ in _early(appends, appends, spread_ms))
    verdict.note(2, f"{topics[0].name}: the gate held rows or markers of {ahead:,} batches that were written ahead")
    return ahead


def _early(events: Iterable[Event], appends: Iterable[Event], spread_ms: int) -> Iterator[tuple[Event, int]]:
    """Each batch's first row and its marker, if a row that it should follow was appended later, and by how much."""
    first: dict[tuple[int, bool], int] = {}
    for batch, is_marker, ms in events:
        first[batch, is_marker] = min(ms, first.get((batch, is_marker), ms))
    last: dict[tuple[int, bool], int] = {}
    for batch, is_marker, ms in appends:
        if not is_marker:
            last[batch, False] = max(ms, last.get((batch, False), ms))
    rows_ms = 0
    for place in sorted(first.keys() | last.keys()):
        if place in first and first[place] + spread_ms < rows_ms:
            yield Event(*place, first[place]), rows_ms - first[place]
        rows_ms = max(rows_ms, last.get(place, 0))


def _appends(topics: list[Path]) -> list[Event]:
    return [_event(line, int(line.split(b" ", 3)[2])) for path in topics for line in lines(path)]


def _event(line: bytes, ms: int) -> Event:
    value = json.loads(line.split(b" ", 3)[3])
    return Event(value.get("last_batch", value["batch"]), "last_batch" in value, ms)


def _name(event: Event) -> str:
    return f"{'the marker' if event.is_marker else 'a row'} of batch {event.batch}"
