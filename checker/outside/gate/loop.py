"""The plain loop of GateJob.java."""

import json
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, NamedTuple

from ..record import Entry, lines
from .plan import FIRST_LIMIT, SHADOWS_CODE

Place = tuple[int, int]
# The first partition of the job's third source.
CHANGES = 20_000


class Message(NamedTuple):
    partition: int
    offset: int
    stamp: int
    key: str | None
    trace: str | None
    value: str | None


class Due(NamedTuple):
    """A reject has only its origin here. A key and headers are spelled as in `takt read`."""

    output: str
    row: Entry


@dataclass
class Truth:
    rows: dict[Place, Due] = field(default_factory=dict)
    batches_of_card: defaultdict[int, list[int]] = field(default_factory=lambda: defaultdict(list))
    batches_of_counter: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    records: Counter[int] = field(default_factory=Counter)

    def count(self, card: int, batch: int) -> int | None:
        return bisect_right(self.batches_of_card[card], batch) or None

    def counters(self, batch: int) -> dict[str, int]:
        """Those that are not 0."""
        return +Counter({name: bisect_right(batches, batch) for name, batches in self.batches_of_counter.items()})


def messages(path: Path) -> Iterator[Message]:
    """From kcat's JSON, in which names and values of headers take turns."""
    for message in (json.loads(line.decode("latin-1"), strict=False) for line in lines(path)):
        headers = message.get("headers", [])
        yield Message(message["partition"], message["offset"], message["ts"], message["key"],
                      dict(zip(headers[::2], headers[1::2])).get("trace"), message["payload"])


def plain_loop(log: dict[Place, Message], batch_of: dict[Place, int], limits: dict[int, int], codes: dict[int, int],
               kept: int) -> Truth:
    """`limits` has each value by its first batch, and `codes` the code of each batch."""
    truth, starts = Truth(), sorted(limits)
    values = [FIRST_LIMIT, *(limits[start] for start in starts)]
    fees: dict[int, int] = {}
    histories: dict[int, list[int]] = {}
    totals: Counter[int] = Counter()
    for batch, _, place in sorted((batch, place[0] < CHANGES, place) for place, batch in batch_of.items()):
        message, origin = log[place], {"batch": batch, "partition": place[0], "offset": place[1]}
        truth.records[batch] += 1 if place[0] < CHANGES else 2
        value = json.loads(message.value or '{"fee": -1}')
        if place[0] >= CHANGES:
            fees[int(message.key or "")] = value["fee"]
            truth.rows[place] = Due("changes", origin | {"stamp": message.stamp})
        elif isinstance(value["card"], str) or value["cents"] % 50 == 0:
            truth.rows[place] = Due("rejects", origin)
        else:
            card, fee, limit = value["card"], fees.get(value["merchant"], -1), values[bisect_right(starts, batch)]
            history = histories[card] = [*histories.get(card, range(kept))[1:], value["cents"]]
            totals[card] += value["cents"]
            total = totals[card] if codes.get(batch, 0) >= SHADOWS_CODE else 0
            rule = "STRANGER" if fee < 0 else "LIMIT" if value["cents"] > limit else "PASS"
            truth.batches_of_card[card].append(batch)
            for counter in ("decisions", f"rules.{rule}"):
                truth.batches_of_counter[counter].append(batch)
            truth.rows[place] = Due("decisions", {
                **origin, "id": value["id"], "sender": message.key or "none", "stamp": message.stamp, "fee": fee,
                "count": len(truth.batches_of_card[card]),
                "weighted": total + sum(weight * cents for weight, cents in enumerate(history, 1)), "limit": limit,
                "code": codes.get(batch), "rule": rule, "@key": str(card),
                "@headers": f"trace={message.trace or 'none'}"})
    return truth


def partition_of(key: bytes, partitions: int) -> int:
    """Where Kafka's Java producer puts a key: MurmurHash2 with its seed, without the sign."""
    mix, word, whole = 0x5BD1E995, 0xFFFFFFFF, len(key) // 4 * 4
    state = 0x9747B28C ^ len(key)
    for at in range(0, whole, 4):
        part = int.from_bytes(key[at:at + 4], "little") * mix & word
        state = (state * mix ^ (part ^ part >> 24) * mix) & word
    if key[whole:]:
        state = (state ^ int.from_bytes(key[whole:], "little")) * mix & word
    state = (state ^ state >> 13) * mix & word
    return ((state ^ state >> 15) & 0x7FFFFFFF) % partitions
