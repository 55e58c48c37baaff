#!/usr/bin/env python3
"""Has the plain loop work through the log of a run, before or while that runs. check.py then needs no time.

Give it the run's options, with --work as the folder that keeps the digests. It takes about a minute of CPU time for
each 65 million events, and 140 bytes of memory for each card.
"""
import hashlib
import json
import os
import subprocess
from pathlib import Path

from results import BATCH_MS
from setting import Setting, parse

HEAP_BYTES_PER_CARD = 140


def expected(setting: Setting, takt: Path, folder: Path) -> list[tuple[int, int]]:
    """The records and the digest of each batch."""
    profile = json.dumps(setting.profile(), sort_keys=True)
    file = folder / (hashlib.sha256(profile.encode()).hexdigest()[:16] + ".digests")
    if not file.exists():
        java = Path(os.environ["JAVA_HOME"], "bin", "java") if "JAVA_HOME" in os.environ else Path("java")
        heap = f"-Xmx{2048 + setting.cards * HEAP_BYTES_PER_CARD // 2**20}m"
        lines = subprocess.run(
            [java, "-XX:+UseParallelGC", heap, "-Xmn1g", "-cp", takt.resolve().parents[1] / "lib" / "*",
             Path(__file__).with_name("PlainDigests.java"), profile, str(BATCH_MS)],
            check=True, stdout=subprocess.PIPE).stdout
        folder.mkdir(parents=True, exist_ok=True)
        file.write_bytes(lines)
    return [(int(line.split()[0]), int(line.split()[1])) for line in file.read_text().splitlines()]


if __name__ == "__main__":
    options = parse(__doc__, required=("takt", "work", "seed"))
    print(len(expected(options, options.takt, options.work)), "batches")
