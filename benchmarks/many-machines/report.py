#!/usr/bin/env python3
"""Prints a run's figures as Markdown, from the files that machine.py has packed on all machines."""
import argparse
from pathlib import Path

import gates
import phases
from paths import Paths
from results import Results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--trace", action="append", default=[], metavar="FROM-TO",
                        help="also shows where the time went in these seconds")
    parser.add_argument("--late", type=int, default=12, metavar="N", help="tells of the first N runs of late batches")
    options = parser.parse_args()
    results = Results(options.files)
    for part in (gates.summary, gates.by_stretch, gates.course, gates.protection, phases.cpu_by_time):
        print(part(results))
    paths = Paths(results)
    firsts = [number for number, batch in enumerate(results.batches)
              if batch.is_late and (number == 0 or not results.batches[number - 1].is_late)]
    print("".join(f"- {paths.tell(batch)}\n" for batch in firsts[:options.late]))
    for seconds in options.trace:
        batches = results.between(*map(float, seconds.split("-")))
        print(f"## Seconds {seconds}\n")
        if not batches:
            print("The job did not get so far.\n")
            continue
        for text in (phases.finishes(results, batches), phases.cpu(results, batches), paths.report(batches),
                     phases.others(results, batches)):
            print(text)


if __name__ == "__main__":
    main()
