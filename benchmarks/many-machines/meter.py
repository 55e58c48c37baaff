"""Measures what a machine's CPU does. As a program it samples; as a module it sums the samples up.

It looks at each batch's close, and once more at a point that moves through the interval. So the sums say what ran
in each batch, and how that was spread over the time after the close.
"""
import bisect
import json
import os
import sys
import time
from pathlib import Path
from typing import Any

from setting import BATCH_S

THREADS = {"loop": "loop", "-lane": "lane", "C1 ": "c1", "C2 ": "c2", "G1 ": "collector", "GC ": "collector",
           "VM Thread": "collector", "blocks": "disk"}
KINDS = ["loop", "lane", "c1", "c2", "collector", "disk", "other threads"]
COUNTERS = [*KINDS, "loop queued", "lane queued", "busy", "stolen", "idle", "io wait", "meter"]
POINTS = 10
WINDOW_BATCHES = 100
NANOS_A_TICK = 10**9 // os.sysconf("SC_CLK_TCK")


class Threads:
    """The CPU time of some processes' threads by kind, in ns."""

    def __init__(self) -> None:
        self.open: dict[Path, list[int]] = {}
        self.sums = [0] * (len(KINDS) + 2)

    def find(self, pids: list[int]) -> None:
        for pid in pids:
            try:
                for task in Path(f"/proc/{pid}/task").iterdir():
                    if task not in self.open and (name := (task / "comm").read_text()) != "java\n":
                        kind = next((k for part, k in THREADS.items() if part in name), KINDS[-1])
                        self.open[task] = [os.open(task / "schedstat", os.O_RDONLY), KINDS.index(kind), 0, 0]
            except OSError:
                pass  # It has ended.

    def read(self) -> list[int]:
        for task, thread in list(self.open.items()):
            try:
                ran, queued, _ = map(int, os.pread(thread[0], 80, 0).split())
            except (OSError, ValueError):
                os.close(self.open.pop(task)[0])
                continue
            self.sums[thread[1]] += ran - thread[2]
            if thread[1] < 2:
                self.sums[len(KINDS) + thread[1]] += queued - thread[3]
            thread[2:] = ran, queued
        return self.sums

    def loop_in_kernel(self) -> int:
        try:
            return NANOS_A_TICK * sum(int((task / "stat").read_text().rsplit(")", 1)[1].split()[12])
                                      for task, thread in self.open.items() if thread[1] == 0)
        except OSError:
            return 0


def traffic() -> dict[str, int]:
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
             if "lo:" not in line]
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {"sent kB": max((int(link[8]) // 1000 for link in links), default=0),
            "segments": int(tcp[1][tcp[0].index("OutSegs")]), "resent": int(tcp[1][tcp[0].index("RetransSegs")]),
            "written kB": max((int(disk[9]) * 512 // 1000 for disk in disks), default=0)}


def sample(orders: Path) -> None:
    """Prints samples until its parent ends. The file has the processes, and a time at which a batch closes."""
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    except OSError:
        print("Without a real-time priority, samples are late on a busy machine.", file=sys.stderr)
    parent, threads, stat = os.getppid(), Threads(), os.open("/proc/stat", os.O_RDONLY)
    while os.getppid() == parent:
        order = json.loads(orders.read_text())
        threads.find(order["pids"])
        print(json.dumps({"at": time.monotonic(), "loop in kernel ms": threads.loop_in_kernel() // 10**6, **traffic()}),
              flush=True)
        close = time.monotonic() + (order["close"] - time.monotonic()) % BATCH_S
        for batch in range(2 * (POINTS - 1)):
            for point in (0, 1 + batch % (POINTS - 1)):
                due = close + (batch + point / POINTS) * BATCH_S
                time.sleep(max(0, due - time.monotonic()))
                now = time.monotonic()
                user, nice, system, idle, wait, irq, soft, stolen = (
                    int(word) * NANOS_A_TICK for word in os.pread(stat, 200, 0).split()[1:9])
                print([due, now, point, *threads.read(), user + nice + system + irq + soft, stolen, idle, wait,
                       time.process_time_ns()])


def sum_up(samples: Path, first_close: float, batches: int) -> dict[str, Any]:
    """For each batch the ms of each counter. For each window and point, their mean µs since the close."""
    parsed = [json.loads(line) for line in samples.read_text().split("\n")[:-1]]
    rows = [row for row in parsed if isinstance(row, list)]
    dues = [row[0] for row in rows]
    closes = [min(len(rows) - 1, bisect.bisect_left(dues, first_close + batch * BATCH_S - 0.005))
              for batch in range(batches + 1)]
    by_batch = {name: [round((rows[b][3 + k] - rows[a][3 + k]) / 1e6) for a, b in zip(closes, closes[1:])]
                for k, name in enumerate(COUNTERS)}
    by_batch["woke late"] = [round(1000 * max((row[1] - row[0] for row in rows[a:b]), default=0))
                             for a, b in zip(closes, closes[1:])]
    curves = []
    for start in range(0, batches, WINDOW_BATCHES):
        steps = [(rows[at], rows[at + 1]) for at in closes[start:start + WINDOW_BATCHES]
                 if at + 1 < len(rows) and rows[at][2] == 0]
        curves.append([mean_step([step for step in steps if step[1][2] == point]) for point in range(1, POINTS)])
    slow = [{**row, "at": round(row["at"] - first_close, 1)} for row in parsed if isinstance(row, dict)]
    return {"by_batch": by_batch, "curves": curves, "traffic": [row for row in slow if row["at"] > -2]}


def mean_step(steps: list[tuple[list[float], list[float]]]) -> list[int]:
    return [round(sum(b[3 + k] - a[3 + k] for a, b in steps) / len(steps) / 1e5) * 100
            for k in range(len(COUNTERS))] if steps else []


if __name__ == "__main__":
    sample(Path(sys.argv[1]))
