"""Seeded, uneven transactions, a few of them bad."""

import json
import random

from .fraud import DEFAULT_WEIGHTS, Transaction

TRADES = (5411, 5812, 5999, 4111, 4829, 5967, 6051, 7995)


class Traffic:
    """Every value is unlike any other, so that the log can be searched for it."""

    def __init__(self, seed: int, sender: int) -> None:
        self.random = random.Random(f"{seed}/{sender}")
        self.next_id = sender << 40

    def transaction(self, time_ms: int) -> bytes:
        draw = self.random.random
        self.next_id += 1
        card = int(200_000 * draw() ** 3)
        txn = Transaction(
            txn_id=self.next_id,
            time_ms=time_ms - (int(90_000 * draw()) if draw() < 0.05 else 0),
            card=card * 0x1000_0000_01B3,
            merchant=int(3000 * draw() ** 4),
            amount_cents=0 if draw() < 0.002 else 1 + int(500_000 * draw() ** 6),
            mcc=TRADES[int(len(TRADES) * draw() ** 2)],
            country=(card if draw() < 0.9 else self.next_id) % 1000,
            channel=int(3 * draw()))
        return json.dumps(txn._asdict(), separators=(",", ":")).encode()

    def transaction_or_junk(self, time_ms: int) -> bytes:
        value = self.transaction(time_ms)
        if self.random.random() < 0.002:
            return self.random.choice((b"\xff" + value, value[:-9]))
        return value

    def weights(self) -> list[int]:
        return [weight + self.random.randint(-300, 300) for weight in DEFAULT_WEIGHTS]


def profile(seed: int, rate: int) -> str:
    """A synthetic log that outlasts any run, with bursts, a hot merchant and silences."""
    cycle = [{"seconds": 20, "rate": rate},
             {"seconds": 3, "rate": 2 * rate, "hot_merchant_share": 0.2, "idle_partition_share": 0.2},
             {"seconds": 1, "rate": 0}]
    return json.dumps({"seed": seed, "partitions": 24, "cards": 500_000, "merchants": 5000,
                       "partition_skew": 2, "phases": cycle * 150})
