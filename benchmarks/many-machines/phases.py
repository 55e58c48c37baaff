"""Where a batch's time goes: when the workers finished each phase, and what their machines did meanwhile."""
import collections
import re

import meter
from results import BATCH_MS, Results, Worker, mean, quantile, table
from setting import BATCH_S

SHARES = (0.5, 0.9, 1)
LAST_PHASES = ["computed", "stored", "reported", "committed"]


def names(results: Results) -> list[str]:
    """All phases in their order. A name with a prime is of a stage's second round, for hot keys."""
    def order(name: str) -> tuple[int, bool, int]:
        stage, _, hop = name.split()[1].partition(".")
        return int(stage.rstrip("'")), "'" in stage, int(hop or 99)
    seen = {column for worker in results.workers for column in worker.columns
            if re.fullmatch(r"(stage|hop) [0-9'.]+", column)}
    return ["stage 0 given", *sorted(seen, key=order), *LAST_PHASES]


def places(results: Results, batch: int) -> list[list[Worker]]:
    """Those who computed a batch. A place has one worker or two."""
    members = collections.defaultdict(list)
    for worker in results.workers:
        if worker.at("rank", batch) is not None and worker.at("computed", batch) is not None:
            members[worker.at("attempt", batch), worker.at("rank", batch)].append(worker)
    return list(members.values())


def slowest(results: Results, batches: range) -> list[int]:
    return sorted(batches, key=lambda batch: -results.batches[batch].read)[:max(1, len(batches) // 100)]


def finishes(results: Results, batches: range) -> str:
    """The typical batch is the median of each figure, and the slowest 1% are a mean."""
    phases = names(results)
    times: dict[str, dict[int, list[float]]] = {phase: {} for phase in phases}
    for batch in batches:
        teams = places(results, batch)
        for phase in phases:
            by_place = [[ms for worker in team if (ms := worker.at(phase, batch)) is not None] for team in teams]
            if each := [ms for team in by_place for ms in team]:
                each.sort()
                last_place = max(min(team) for team in by_place if team)
                times[phase][batch] = [*(quantile(each, share) for share in SHARES), last_place]
    worst = slowest(results, batches)
    rows: list[list[object]] = [
        [phase, *(float(quantile((row[k] for row in its.values()), 0.5)) for k in range(4)),
         *(mean(its[batch][k] for batch in worst if batch in its) for k in range(4))]
        for phase, its in times.items() if its]
    for name, field in (("the commit's stamp", "committed"), ("readers know", "known"), ("readers have rows", "read")):
        typical = float(quantile((getattr(results.batches[batch], field) for batch in batches), 0.5))
        rows.append([name, "", "", "", typical, "", "", "", mean(getattr(results.batches[b], field) for b in worst)])
    return table(["ms after the close", "typical: half", "90%", "last", "last place", "slowest 1%: half", "90%", "last",
                  "last place"], rows)


def ninety_ms(results: Results, batches: range) -> float:
    """When 90% of the workers have stored the typical batch."""
    return quantile((quantile((ms for worker in results.workers if (ms := worker.at("stored", batch)) is not None), 0.9)
                     for batch in batches[::5]), 0.5)


def computing(results: Results, batches: range) -> list[Worker]:
    return [worker for worker in results.workers if worker.at("computed", batches[len(batches) // 2]) is not None]


def cpu(results: Results, batches: range) -> str:
    machines = list({id(worker.machine): worker.machine for worker in computing(results, batches)}.values())
    until_ms = ninety_ms(results, batches)
    point = round(until_ms * meter.POINTS / BATCH_MS)
    windows = slice(batches.start // meter.WINDOW_BATCHES, -(-batches.stop // meter.WINDOW_BATCHES))
    whole = [{name: mean(machine["by_batch"][name][batches.start:batches.stop]) * 100 / BATCH_MS
              for name in meter.COUNTERS} for machine in machines]
    early = whole
    if 1 <= point < meter.POINTS:
        curves = [curve[point - 1] for machine in machines for curve in machine["curves"][windows] if curve[point - 1]]
        early = [{name: curve[k] / 1000 * 100 / (point * BATCH_MS / meter.POINTS)
                  for k, name in enumerate(meter.COUNTERS)} for curve in curves]
    rest = "kernel and other programs"
    for shares in (*whole, *early):
        shares[rest] = shares["busy"] - sum(shares[name] for name in (*meter.KINDS, "meter"))
    rows = [[name, f"{mean(each[name] for each in early):.1f}",
             *(f"{quantile((each[name] for each in whole), share):.1f}" for share in SHARES)]
            for name in (*meter.KINDS, "meter", rest, "stolen", "io wait", "idle", "loop queued", "lane queued")]
    rates = collections.defaultdict(list)
    for machine in machines:
        seen = [row for row in machine["traffic"] if batches.start <= row["at"] / BATCH_S <= batches.stop]
        for key in seen[0].keys() - {"at"} if len(seen) > 1 else ():
            rates[key].append((seen[-1][key] - seen[0][key]) / (seen[-1]["at"] - seen[0]["at"]))
    rows += [[f"{key} a second", "", *(f"{quantile(rates[key], share):,.1f}" for share in SHARES)]
             for key in sorted(rates)]
    return table([f"% of a core, on {len(machines)} machines", f"mean, until 90% have stored ({until_ms:.0f} ms)",
                  "whole interval: median", "90%", "most"], rows)


def cpu_by_time(results: Results) -> str:
    """The median of the workers that computed, for each window."""
    counters = ("loop", "lane", "c1", "c2", "stolen", "idle")
    rows = []
    for start in range(0, len(results.batches), meter.WINDOW_BATCHES):
        window = range(start, min(len(results.batches), start + meter.WINDOW_BATCHES))
        shares = [[mean(worker.machine["by_batch"][name][window.start:window.stop]) * 100 / BATCH_MS
                   for name in counters] for worker in computing(results, window)]
        if shares:
            rows.append([start * BATCH_S, float(quantile((results.batches[batch].committed for batch in window), 0.5)),
                         len(shares), *(quantile(column, 0.5) for column in zip(*shares)),
                         sum(each[-1] < 15 for each in shares)])
    return table(["from second", "commit p50", "computing", *(name + " %" for name in counters), "under 15% idle"],
                 rows)


def others(results: Results, batches: range) -> str:
    rows = [[machine["setting"]["index"], machine["cores"],
             *(mean(machine["by_batch"][name][batches.start:batches.stop]) * 100 / BATCH_MS
               for name in ("busy", "stolen", "loop"))] for machine in results.machines if not machine["workers"]]
    return table(["server or reader", "cores", "busy, % of a core", "stolen", "loop"], rows)
