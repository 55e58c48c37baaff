"""The fraud job as a plain loop, and the digest of a batch's output."""

import json
from dataclasses import dataclass
from functools import lru_cache
from typing import Iterable, NamedTuple, Sequence

BATCH_MS = 100
DEFAULT_WEIGHTS = (20000, 55000, 3500, 280000, -35000, 45000, 110000, 400, 900)
WORD = 2**64 - 1


class Transaction(NamedTuple):
    txn_id: int
    time_ms: int
    card: int
    merchant: int
    amount_cents: int
    mcc: int
    country: int
    channel: int

    def is_valid(self) -> bool:
        return (0 <= self.time_ms <= 2**53 and self.card >= 0 and self.merchant >= 0
                and 1 <= self.amount_cents <= 10**12 and 0 <= self.mcc <= 9999
                and 0 <= self.country <= 999 and 0 <= self.channel <= 2)


def decode(value: bytes) -> Transaction | None:
    """Returns None for what is not a JSON object with all the fields."""
    try:
        fields = json.loads(value)
        return Transaction(*[fields[name] for name in Transaction._fields])
    except (ValueError, KeyError):
        return None


@dataclass(slots=True)
class Card:
    last: Transaction
    avg_cents: int
    recent: list[int]


@dataclass(slots=True)
class Merchant:
    window: int = 0
    count: int = 0
    risky: int = 0
    prev_count: int = 0
    prev_risky: int = 0


class Scorer:
    """Takes valid transactions in the order (batch, partition, offset).

    Keys are never forgotten, so no run may span 30 days. Floor division stands for division toward
    zero: the only dividend that can be negative is the score's, which is then clamped to 0.
    """

    def __init__(self) -> None:
        self.cards: dict[int, Card] = {}
        self.merchants: dict[int, Merchant] = {}

    def score(self, clock_ms: int, txn: Transaction, weights: Sequence[int]) -> tuple[int, str]:
        score = max(0, min(1000, sum([w * x for w, x in zip(weights, self.features(clock_ms, txn))]) // 1000))
        return score, "DECLINE" if score >= 800 else "REVIEW" if score >= 500 else "APPROVE"

    def features(self, clock_ms: int, txn: Transaction) -> tuple[int, ...]:
        velocity, spike, travel, repeat = self._card_history(txn)
        online = int(txn.channel == 2)
        risky_mcc = int(txn.mcc in (4829, 5967, 6051, 7995))
        risk = 60 * velocity + 4 * spike + 300 * travel + 50 * online + 120 * risky_mcc - 40 * repeat
        risky_share, surge = self._merchant_history(clock_ms, txn.merchant, risk >= 500)
        return 1, velocity, spike, travel, repeat, online, risky_mcc, risky_share, surge

    def _card_history(self, txn: Transaction) -> tuple[int, int, int, int]:
        card = self.cards.get(txn.card)
        if card is None:
            self.cards[txn.card] = Card(txn, txn.amount_cents, [txn.time_ms])
            return 0, 10, 0, 0
        velocity = sum([abs(txn.time_ms - earlier) < 60000 for earlier in card.recent])
        spike = min(100, txn.amount_cents * 10 // card.avg_cents)
        travel = txn.country != card.last.country and abs(txn.time_ms - card.last.time_ms) < 3600000
        repeat = txn.merchant == card.last.merchant
        card.last = txn
        card.avg_cents = (card.avg_cents * 7 + txn.amount_cents) // 8
        card.recent = card.recent[-3:] + [txn.time_ms]
        return velocity, spike, int(travel), int(repeat)

    def _merchant_history(self, clock_ms: int, key: int, risky: bool) -> tuple[int, int]:
        shop = self.merchants.get(key) or self.merchants.setdefault(key, Merchant())
        window = clock_ms // 10000
        if window > shop.window:
            adjacent = window == shop.window + 1
            shop.prev_count, shop.prev_risky = (shop.count, shop.risky) if adjacent else (0, 0)
            shop.window, shop.count, shop.risky = window, 0, 0
        shop.count += 1
        shop.risky += risky
        return ((shop.risky + shop.prev_risky) * 1000 // (shop.count + shop.prev_count + 20),
                min(100, shop.count * 10 // (shop.prev_count + 10)))


@lru_cache
def hash_text(text: str) -> int:
    """FNV-1a in 64 bits."""
    state = 0xCBF29CE484222325
    for byte in text.encode():
        state = (state ^ byte) * 0x100000001B3 & WORD
    return state


def hash_row(output: str, columns: Iterable[int]) -> int:
    """A batch's digest is the sum of this over its rows, in 64 bits."""
    state = hash_text(output)
    for column in columns:
        state = (state ^ column) * 0x9E3779B97F4A7C15 & WORD
        state ^= state >> 32
    return state
