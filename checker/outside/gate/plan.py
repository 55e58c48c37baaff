"""The job's names and sizes, which the recorder and the judges share."""

from typing import NamedTuple

JOB = "check-gate"
PAYS, MERCHANTS = "gate-pays", "gate-merchants"
PARTITIONS = {PAYS: 3, MERCHANTS: 1}
OUTPUTS = ("decisions", "changes", "rejects")
SINK_TOPICS = {"decisions": "gate-out", "changes": "gate-out.changes", "rejects": "gate-out.rejects",
               "batches": "gate-out._batches"}
SINK_PARTITIONS = 3
BATCH_MS = 50
FIRST_LIMIT = 5000
SHADOW = "check-shadow"
# Code from this number on keeps a total for each card, which only a shadow can have made from history.
SHADOWS_CODE = 1000
# How long the manual lets a node serve tokens by what it last heard.
TOKEN_GRACE_MS = 10_000


class Size(NamedTuple):
    """Records a second from the Kafka producer, its cards, and the entries of 32 bytes in each card's history."""

    rate: int
    cards: int
    kept: int


SMALL, BEYOND_MEMORY = Size(300, 5000, 8), Size(600, 300_000, 100)
