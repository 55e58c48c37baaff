#!/usr/bin/env python3
"""Sums up the CPU samples of workers' flight recordings, for one kind of thread and some seconds. Needs Java 25."""
import argparse
import collections
import os
import re
import subprocess
from collections.abc import Iterator

SAMPLE = re.compile(r'startTime = (\d+):(\d+):([\d.]+).*?samplingPeriod = ([\d.]+) (m?s)'
                    r'.*?eventThread = "(.*?)"(.*)', re.S)
FRAME = re.compile(r"^    (\S+)\(", re.M)


def samples(file: str) -> Iterator[tuple[float, float, str, list[str]]]:
    """The second since the first sample, the CPU time in ms, the thread, and its stack from the top."""
    jfr = os.path.join(os.environ["JAVA_HOME"], "bin", "jfr") if "JAVA_HOME" in os.environ else "jfr"
    text = subprocess.run([jfr, "print", "--events", "jdk.CPUTimeSample", "--stack-depth", "64", file],
                          check=True, stdout=subprocess.PIPE, text=True).stdout
    first = None
    for event in filter(None, map(SAMPLE.search, text.split("jdk.CPUTimeSample {"))):
        second = (int(event[1]) * 60 + int(event[2])) * 60 + float(event[3])
        first = second if first is None else first
        frames = [".".join(frame.split(".")[-2:]) for frame in FRAME.findall(event[7])]
        yield second - first, float(event[4]) * (1 if event[5] == "ms" else 1000), event[6], frames


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="the .jfr files from the machines' results")
    parser.add_argument("--thread", default="loop", help="a part of the threads' name")
    parser.add_argument("--seconds", default="0-1e9", metavar="FROM-TO", help="counted from the worker's start")
    options = parser.parse_args()
    start, end = map(float, options.seconds.split("-"))
    own: dict[str, float] = collections.defaultdict(float)
    within: dict[str, float] = collections.defaultdict(float)
    for file in options.files:
        for second, ms, thread, frames in samples(file):
            if start <= second < end and options.thread in thread:
                own[frames[0] if frames else "no stack"] += ms
                for frame in set(frames):
                    within[frame] += ms
    total = sum(own.values())
    print(f"{total:,.0f} ms in all")
    for title, sums, lines in (("In the method itself", own, 30), ("With all that it calls", within, 110)):
        print(f"\n{title}:")
        for frame, ms in sorted(sums.items(), key=lambda entry: -entry[1])[:lines]:
            print(f"{100 * ms / total:5.1f}% {frame}")


if __name__ == "__main__":
    main()
