#!/usr/bin/env python3
"""Compares every batch of a run with the plain loop's, and exits as 'takt bench --check' does.

It checks the rows that the readers had. If a run ended too late for them to record those, it checks the manifests.
"""
import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from results import BATCH_MS, Results


def of_manifests(results: Results) -> dict[str, Any]:
    batches = [[each["batch"], each["records"], int.from_bytes(bytes.fromhex(each["digest"]), "big", signed=True),
                each["closed_at_ms"], each["committed_at_ms"], each["committed_at_ms"] * 1000, 0]
               for each in results.manifests]
    origin_ms = results.first_close_ms() - BATCH_MS
    workload = {"profile": json.dumps(results.setting.profile()), "paced": True, "interval_ms": BATCH_MS,
                "iterations": 0, "slices": 0, "warm_up_batches": 0}
    return {"version": 3, "workload": workload, "setup": "the manifests, and no reader", "origin_ms": origin_ms,
            "submitted_at_micros": origin_ms * 1000, "whole": False, "shard": {"index": 0, "count": 1},
            "batches": batches, "events": [], "problems": [],
            "usage": {"roles": [], "state_bytes": 0, "stored_bytes": 0, "coordinator_messages_per_second": 0}}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("takt", help="the start script")
    parser.add_argument("files", nargs="+", type=Path, help="the servers' and readers' results are enough")
    options = parser.parse_args()
    results = Results(options.files)
    with tempfile.TemporaryDirectory() as folder:
        for number, recording in enumerate(results.recordings if results.has_rows else [of_manifests(results)]):
            Path(folder, f"{number}.json").write_text(json.dumps(recording))
        return subprocess.run([options.takt, "bench", "--check", *Path(folder).iterdir()]).returncode


if __name__ == "__main__":
    sys.exit(main())
