"""Why the last ones were last: follows each batch back from the last place that stored it."""
import collections
from dataclasses import dataclass

import phases
from results import BATCH_MS, Results, Worker, mean, quantile, table
from setting import BATCH_S

# A stamp is cut to whole ms, and two workers' clocks differ by up to half a round trip.
SLACK_MS = 2
LONG_MS = 15


@dataclass
class Leg:
    """A piece of a batch's critical path. A link has a worker at each end, its receiver first."""
    what: str
    start: float
    end: float
    workers: tuple[Worker, ...]

    @property
    def ms(self) -> float:
        return self.end - self.start


class Paths:
    def __init__(self, results: Results) -> None:
        self.results = results
        self.phases = [name for name in phases.names(results)[1:] if name not in phases.LAST_PHASES]
        self.seats = {seat: worker for worker in results.workers for seat in set(worker.columns.get("seat", []))}
        self.seats.pop(None, None)

    def before(self, worker: Worker, step: int, batch: int) -> float:
        """When a worker had done all phases before one."""
        return max((ms for name in self.phases[:step] if (ms := worker.at(name, batch)) is not None), default=0)

    def of(self, batch: int) -> list[Leg]:
        def stored_at(worker: Worker) -> int:
            return int(worker.at("stored", batch))
        attempts = collections.defaultdict(list)
        for team in phases.places(self.results, batch):
            if done := [worker for worker in team if worker.at("stored", batch) is not None]:
                attempts[team[0].at("attempt", batch)].append(min(done, key=stored_at))
        lasts = [max(firsts, key=stored_at) for firsts in attempts.values()]
        if not lasts:
            return []
        worker = min(lasts, key=stored_at)
        stored, now, seen = worker.at("stored", batch), worker.at("computed", batch), self.results.batches[batch]
        roots = [(w.at("reported", batch), w.name, w) for w in self.results.workers if w.at("root", batch)]
        reported, _, root = min(roots, default=(seen.committed, "", worker))
        legs = [Leg("readers fetch", seen.known, seen.read, ()),
                Leg("commit and its news", reported, seen.known, (root,)),
                Leg("receipts", stored, reported, ()), Leg("store", now, stored, (worker,))]
        for step in reversed(range(len(self.phases))):
            name = self.phases[step]
            if worker.at(name, batch) is None:
                continue
            start, cause = min(now, self.before(worker, step, batch)), worker
            if name == "stage 0":
                given = min(now, worker.at("stage 0 given", batch))
                legs += [Leg(name, given, now, (worker,)), Leg("late begin", 0, given, (worker,))]
                break
            if name.startswith("hop") and start < now - SLACK_MS:
                cause, start = self.awaited(worker, step, batch, now)
            legs.append(Leg(name.split(".")[0].replace("hop", "links to stage"), start, now,
                            (worker,) if cause is worker else (worker, cause)))
            worker, now = cause, start
        return legs

    def awaited(self, worker: Worker, step: int, batch: int, now: float) -> tuple[Worker, float]:
        """Whose frame ended a hop, and when that worker had its input for it."""
        name = self.phases[step]
        slow, last = (self.seats.get(worker.at(f"{name} {detail}", batch)) for detail in ("link", "sender"))
        if slow and self.before(slow, step, batch) + worker.at(name + " link ms", batch) >= now - SLACK_MS:
            last = slow
        return last or worker, min(now, self.before(last or worker, step, batch))

    def cause(self, leg: Leg, batch: int) -> tuple[str, str]:
        """What the machines of a leg were doing, going by the intervals that it touches, and on which worker."""
        if leg.ms < LONG_MS or not leg.workers:
            return "no long leg" if leg.workers else "not traced to a worker", ""
        first = batch + max(0, int(leg.start // BATCH_MS))
        end = batch + int(leg.end // BATCH_MS) + 1
        found = []
        for worker in leg.workers:
            def ms(*names: str) -> float:
                return float(sum(sum(worker.machine["by_batch"][name][first:end]) for name in names))
            if any(name == worker.name and first - 5 <= at / BATCH_S <= end for at, name, _ in self.results.events):
                return "a fault", worker.name
            is_full = ms("idle") < 0.15 * (end - first) * BATCH_MS
            found += [(ms("collector") / leg.ms * 1.5, "the collector", worker.name),
                      (max(ms("stolen"), ms("woke late")) / leg.ms, "the host took the core", worker.name),
                      (ms("lane") / leg.ms * leg.what.startswith("stage"), "more work for the lane", worker.name),
                      (ms("io wait") / leg.ms * (leg.what == "store"), "its disk", worker.name),
                      (0.6 * is_full, "a full core, compiling" if ms("c1", "c2") > 0.15 * ms("busy") else "a full core",
                       worker.name)]
        weight, text, name = max(found)
        return (text, name) if weight >= 0.5 else ("waiting, with time to spare", leg.workers[-1].name)

    def report(self, batches: range) -> str:
        paths = {batch: legs for batch in batches if (legs := self.of(batch))}
        ordered = sorted(paths, key=lambda batch: -self.results.batches[batch].read)
        count = len(ordered)
        groups = [ordered[count * 2 // 5:count * 3 // 5], ordered[:count // 10], ordered[:max(1, count // 100)]]
        head = ["typical", "slowest 10%", "slowest 1%"]
        kinds = dict.fromkeys(leg.what for legs in sorted(paths.values(), key=len, reverse=True) for leg in legs[::-1])
        text = table(["ms on the critical path", *head], (
            [kind, *(f"{mean(sum(leg.ms for leg in paths[b] if leg.what == kind) for b in group):.1f}"
                     for group in groups)] for kind in kinds))
        sums: dict[str, list[float]] = collections.defaultdict(lambda: [0.0] * len(groups))
        blamed: dict[str, float] = collections.defaultdict(float)
        for column, group in enumerate(groups):
            for batch in group:
                for leg in paths[batch]:
                    cause, name = self.cause(leg, batch)
                    sums[cause][column] += leg.ms / len(group)
                    blamed[name] += leg.ms / len(group) * (column < 2 and name != "")
        text += "\n" + table(["the same, by cause", *head], (
            [cause, *(f"{ms:.1f}" for ms in row)] for cause, row in sorted(sums.items(), key=lambda e: -e[1][1])))
        return text + "\n" + self.most_blamed(blamed, batches)

    def most_blamed(self, blamed: dict[str, float], batches: range) -> str:
        counters = ("loop", "lane", "c2", "collector", "stolen", "idle")
        rows = []
        for worker in sorted(self.results.workers, key=lambda w: -blamed[w.name])[:8]:
            partners = [seat for batch in batches if (seat := worker.at("partner", batch)) is not None]
            partner = self.seats.get(int(quantile(partners, 0.5))) if partners else None
            rows.append([worker.name, f"{blamed[worker.name] / 2:.1f}", partner.name if partner else "none",
                         *(mean(worker.machine["by_batch"][name][batches.start:batches.stop]) * 100 / BATCH_MS
                           for name in counters)])
        return table(["most blamed", "ms a batch", "partner", *(name + " %" for name in counters)], rows)

    def tell(self, batch: int) -> str:
        legs = (f"{leg.what} {leg.ms:.0f} " + "<".join(w.name for w in leg.workers) + f" ({self.cause(leg, batch)[0]})"
                for leg in self.of(batch)[::-1] if leg.ms >= LONG_MS)
        return f"batch {batch}, {self.results.batches[batch].read:.0f} ms: " + "; ".join(legs)
