#!/usr/bin/env python3
"""Compares a run's manifests, and the rows that its readers had, with the plain loop's.

It exits with 1 if a batch is wrong or out of order, and with 2 if all are right but some are missing.
"""
import argparse
import sys
from pathlib import Path

import digests
from results import Results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--takt", required=True, type=Path, help="bin/takt of an unpacked archive")
    parser.add_argument("--digests", required=True, type=Path, help="the folder that keeps the plain loop's")
    parser.add_argument("files", nargs="+", type=Path, help="the servers' and readers' results are enough")
    options = parser.parse_args()
    results = Results(options.files)
    right = [(number, *batch) for number, batch in
             enumerate(digests.expected(results.setting, options.takt, options.digests))]
    shares = zip(*(recording["batches"] for recording in results.recordings if results.has_rows))
    found = {
        "manifests": [(each["batch"], each["records"], int(each["digest"], 16)) for each in results.manifests],
        "rows": [(parts[0][0] if all(part[0] == parts[0][0] for part in parts) else -1, parts[0][1],
                  sum(part[2] for part in parts) % 2**64) for parts in shares]}
    wrong = 0
    for name, batches in found.items():
        its = [number for number, batch in enumerate(batches) if right[number:number + 1] != [batch]]
        wrong += len(its)
        print(f"{name}: {len(batches) - len(its)} of {len(right)} batches are right, and {len(its)} wrong", *its[:20])
    return 1 if wrong else 2 if len(found["rows"]) < len(right) else 0


if __name__ == "__main__":
    sys.exit(main())
