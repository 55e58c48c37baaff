"""Shows that the judges would have noticed: each forgery changes one line of a real record, in a copy."""

import gc
import re
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable, NamedTuple

from . import judge
from .gate.judge import judge_gate
from .record import KAFKA_JOB, STORE_JOB
from .verdict import Verdict


class Forgery(NamedTuple):
    """The middle one of the lines that match is changed, and a breach of that promise must have those words."""

    what: str
    file: str
    pattern: bytes
    replacement: bytes
    promise: int
    words: str


LINE = rb"(?s)\A(.+)"
# A judge gets all its forgeries at once, since it takes up to a minute.
FORGERIES: list[tuple[Callable[[Path], Verdict], str, list[Forgery]]] = [
    (judge.judge_kafka_job, ".", [
        Forgery("a row comes twice", "sink.decisions.live", LINE, rb"\1\1", 1, "sink.decisions.live.* 1 too many"),
        Forgery("a score is wrong", "sink.decisions.final", rb'"score":', b'"score":1', 1, "sink.decisions.final"),
        Forgery("a batch is not listed", "sink.batches.final", LINE, b"", 2, "sink.batches.final.* was due"),
        Forgery("an acknowledged record is changed", "produced", rb'("value": ")(.*"error": 0,)', rb"\1 \2", 3,
                "acknowledged"),
        Forgery("a stored row is lost", f"{KAFKA_JOB}.decisions.final", LINE, b"", 1, f"{KAFKA_JOB}.*lacks 1 rows")]),
    (judge.judge_store_job, ".", [
        Forgery("a follower misses a row", f"{STORE_JOB}.decisions.live", LINE, b"", 1, "lacks 1 rows")]),
    (partial(judge.judge_run, timing_binds=False), ".", [
        Forgery("a row is appended late", "shards.bursts.final", rb"^(\d+ \d+) ", rb"\1 9", 2, "should follow")]),
    (judge_gate, "gate", [
        Forgery("a caller gets another rule", "calls", rb'(rule\\":\\")PASS', rb"\1LIMIT", 6, "and the loop has"),
        Forgery("a row has another history", "sink.decisions.live", rb'(weighted\\":)', rb"\g<1>1", 1,
                "live sink has .* in the place of")])]


def falsify(record: Path) -> bool:
    with ProcessPoolExecutor(len(FORGERIES), initializer=gc.disable) as pool:
        futures = [pool.submit(_missed, judges, record.resolve() / folder, forgeries)
                   for judges, folder, forgeries in FORGERIES]
        missed = [forgery for future in futures for forgery in future.result()]
    for forgery in (forgery for _, _, forgeries in FORGERIES for forgery in forgeries):
        print(f"{'NOT CAUGHT' if forgery in missed else 'caught'}: a forgery in which {forgery.what}")
    return not missed


def _missed(judges: Callable[[Path], Verdict], folder: Path, forgeries: list[Forgery]) -> list[Forgery]:
    with tempfile.TemporaryDirectory(prefix="takt-forged-") as scratch:
        copy = Path(scratch)
        for file in folder.iterdir():
            (copy / file.name).symlink_to(file)
        for forgery in forgeries:
            _forge(copy / forgery.file, forgery)
        notes = judges(copy).notes
    return [forgery for forgery in forgeries
            if not any(re.match(f"(?s)BREACH: .*{forgery.words}", note) for note in notes[forgery.promise])]


def _forge(link: Path, forgery: Forgery) -> None:
    pattern = re.compile(forgery.pattern)
    with link.open("rb") as file:
        lines = file.readlines()
    if matching := [number for number, line in enumerate(lines) if pattern.search(line)]:
        middle = matching[len(matching) // 2]
        lines[middle] = pattern.sub(forgery.replacement, lines[middle], 1)
    link.unlink()
    link.write_bytes(b"".join(lines))
