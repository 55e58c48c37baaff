"""Faults by a seeded schedule. Each machine strikes its own processes by its own clock, and asks nobody.

A schedule is a list of KIND@SECOND or KIND@SECOND+LENGTH, counted from the first batch's close:

stall   some workers stop for 350 ms, and others every 2 s
freeze  some stop for 8 s
kill    some die, and start again after 5 s
single  one dies, freezes or stutters, and returns after 5 s; another follows every 10 s
pair    both members of a place die for good, or two workers where there are no pairs
zone    zone 0's workers die for good, with the leading coordinator and the metastore's leader

With pairs the lot falls on places, so it strikes only workers that compute, and never both members. One that has
no partner just then is spared, and the report says so.
"""
import json
import random
import signal
import threading
import time
from dataclasses import dataclass

import traces
from nodes import Nodes
from setting import COORDINATOR_PORT

PERIOD_S = {"stall": 2.03, "single": 10.03, "freeze": 0, "kill": 0, "pair": 0, "zone": 0}
STALL_S, FREEZE_S, AWAY_S = 0.35, 8, 5
STUTTERS = 5
FRESH_S = 4


@dataclass
class Fault:
    kind: str
    at: float
    length: float

    def times(self) -> list[float]:
        period = PERIOD_S[self.kind]
        return [self.at + turn * period for turn in range(max(1, round(self.length / period)) if period else 1)]


def parse(schedule: str) -> list[Fault]:
    faults = []
    for word in filter(None, schedule.split(",")):
        kind, _, when = word.partition("@")
        at, _, length = when.partition("+")
        if kind not in PERIOD_S or not at:
            raise SystemExit(f"'{word}' is no fault; use KIND@SECOND[+LENGTH] with one of {', '.join(PERIOD_S)}")
        faults.append(Fault(kind, float(at), float(length or 0)))
    return faults


class Striker:
    def __init__(self, nodes: Nodes, first_close: float, ended: threading.Event) -> None:
        self.nodes, self.setting, self.first_close, self.ended = nodes, nodes.setting, first_close, ended

    def reaches(self, second: float) -> bool:
        return not self.ended.wait(max(0, self.first_close + second - time.monotonic()))

    def strike_worker(self, number: int, faults: list[Fault]) -> None:
        name = f"w{number}"
        for fault in faults:
            for turn, at in enumerate(fault.times()):
                if time.monotonic() > self.first_close + at or not self.reaches(at - 0.2):
                    continue
                if not self.is_drawn(number, fault.kind, at) or not self.reaches(at):
                    continue
                kind = ("kill", "freeze", "stutter")[turn % 3] if fault.kind == "single" else fault.kind
                self.nodes.note(name, kind)
                if kind in ("kill", "pair", "zone"):
                    self.nodes.kill(name)
                    if kind != "kill" or not self.reaches(at + AWAY_S):
                        return
                    self.nodes.start_worker(number)
                elif kind == "stutter":
                    for second in range(STUTTERS):
                        self.reaches(at + second)
                        self.pause(name, STALL_S)
                else:
                    self.pause(name, {"stall": STALL_S, "single": AWAY_S, "freeze": FREEZE_S}[fault.kind])
                self.nodes.note(name, "back")

    def is_drawn(self, number: int, kind: str, at: float) -> bool:
        setting = self.setting
        if kind == "zone":
            return setting.index % setting.zones == 0
        lot = random.Random(f"{setting.seed} {at}")
        count = 1 if kind == "single" else 2 if kind == "pair" else setting.struck
        standing = traces.standing(setting.work / f"w{number}" / "trace")
        if standing is None or standing.at < time.monotonic() - FRESH_S:
            return False
        self.first_close = standing.first_close  # A spare had only its machine's clock.
        if standing.side < 0:
            return number in lot.sample(range(setting.workers), count)
        if kind == "pair":
            return standing.rank == lot.randrange(standing.places)
        drawn = [(rank, lot.randrange(2)) for rank in lot.sample(range(standing.places), min(count, standing.places))]
        if (standing.rank, standing.side) in drawn and not standing.has_partner:
            self.nodes.note(f"w{number}", "spared")
        return (standing.rank, standing.side) in drawn and standing.has_partner

    def pause(self, name: str, seconds: float) -> None:
        self.nodes.running[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.nodes.running[name].send_signal(signal.SIGCONT)

    def strike_leaders(self, faults: list[Fault]) -> None:
        for fault in faults:
            if fault.kind == "zone" and self.reaches(fault.at - 5):
                leaders = self.leaders_here()
                if self.reaches(fault.at):
                    for name in leaders:
                        self.nodes.note(name, "zone")
                        self.nodes.kill(name)

    def leaders_here(self) -> list[str]:
        setting = self.setting
        nodes = json.loads(setting.get("/v1/status"))["nodes"]
        address = f"{setting.host(setting.index)}:{setting.port(setting.index, COORDINATOR_PORT)}"
        own = [[node for node in nodes if node["role"] == "metastore"][setting.index - setting.machines],
               *(node for node in nodes if node["role"] == "coordinator" and node["address"] == address)]
        return [node["role"] for node in own if node["leader"]]
