"""The plain loop of HistoryJob.java."""

from collections import defaultdict
from itertools import zip_longest
from typing import Iterable, Iterator

from outside.outputs import Input

KEPT = 50
Row = tuple[int, ...]


def first_difference(inputs: Iterable[Input], rows: Iterable[Row]) -> str:
    """Empty if the rows, in any order, are the loop's."""
    pairs = zip_longest(sorted(_plain_loop(inputs)), sorted(rows))
    return next((f"{got} is in the place of {due}" for due, got in pairs if due != got), "")


def _plain_loop(inputs: Iterable[Input]) -> Iterator[Row]:
    amounts: defaultdict[int, list[int]] = defaultdict(list)
    for record in inputs:
        if record.txn:
            paid = amounts[record.txn.card]
            paid.append(record.txn.amount_cents)
            history = [*range(len(paid), KEPT), *paid[-KEPT:]]
            yield (*record[:3], len(paid), sum(place * cents for place, cents in enumerate(history, 1)))
