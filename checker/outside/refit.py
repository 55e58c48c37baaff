"""Promises 1 and 2 for a refit: every iteration's model against a plain loop."""

import math
from collections import defaultdict
from itertools import count
from operator import mul
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple

from .fraud import BATCH_MS, Scorer, Transaction
from .record import FIT_SLICES, lines
from .verdict import Verdict

SCALE = (1, 4, 100, 1, 1, 1, 1, 1000, 100)
UNIT = 2**24
# Python's exp may differ from StrictMath's in the last bit. About once in a billion sums, that moves a
# gradient by 1 / UNIT. One lost or repeated update of a bias moves it by hundreds.
TOLERANCE = 1 / UNIT


class Sample(NamedTuple):
    partition: int
    offset: int
    card: int
    merchant: int
    label: int
    features: list[float]


def load(dump: Path) -> dict[int, list[Sample]]:
    slices: dict[int, list[Sample]] = defaultdict(list)
    scorer = Scorer()
    for line in list(lines(dump))[1:]:
        batch, partition, offset, *fields, label = map(int, line.split(b","))
        txn = Transaction(*fields)
        if txn.is_valid() and label in (0, 1):
            features = [x / scale for x, scale in zip(scorer.features(batch * BATCH_MS, txn), SCALE)]
            slices[offset % FIT_SLICES].append(Sample(partition, offset, txn.card, txn.merchant, label, features))
    return {index: sorted(samples) for index, samples in slices.items()}


def models(slices: dict[int, list[Sample]]) -> Iterator[list[float]]:
    """Each is a row of the output: the iteration, its records, and the nine thetas."""
    theta = [0.0] * len(SCALE)
    card_bias: dict[int, float] = defaultdict(float)
    merchant_bias: dict[int, float] = defaultdict(float)
    for iteration in count():
        samples, gradient = slices.get(iteration % FIT_SLICES, []), [0] * len(SCALE)
        for _, _, card, merchant, label, features in samples:
            z = sum(map(mul, theta, features)) + card_bias[card]
            card_bias[card] -= 0.01 * (1 / (1 + math.exp(-z)) - label)
            error = 1 / (1 + math.exp(-(max(-30, min(30, z)) + merchant_bias[merchant]))) - label
            merchant_bias[merchant] -= 0.01 * error
            gradient = [total + math.floor(error * x * UNIT + 0.5) for total, x in zip(gradient, features)]
        if samples:
            theta = [value - 0.5 * (total / UNIT) / len(samples) for value, total in zip(theta, gradient)]
        yield [iteration, len(samples), *theta]


def judge_models(verdict: Verdict, rows: Iterable[str], dump: Path, last_iteration: int) -> None:
    seen = exact = 0
    for row, due in zip(rows, models(load(dump))):
        got = list(map(float, row.split(",")))
        if got[0] != due[0]:
            verdict.breach(2, f"the refit gave iteration {got[0]:.0f} where {due[0]} was due")
            return
        if got != due and not all(abs(a - b) <= TOLERANCE for a, b in zip(got, due, strict=True)):
            verdict.breach(1, f"the refit gave {row}, and the plain loop {due}")
        seen, exact = seen + 1, exact + (got == due)
    if seen != last_iteration + 1 or not seen:
        verdict.breach(2, f"the refit has {seen} models, and its last iteration is {last_iteration}")
    verdict.note(1, f"the refit: {seen:,} iterations, of which {exact:,} equal the plain loop's to the last bit")
