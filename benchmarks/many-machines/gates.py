"""The figures that a run is judged by: latency to the rows, late batches, catch-up and protection."""
import collections
import itertools

import faults
from results import BATCH_MS, Results, quantile, table
from setting import BATCH_S

ARRIVALS = 20


def latencies(results: Results, batches: range) -> list[float]:
    """At p50, p99 and p99.9, and the worst. It takes arrivals as even within a batch, and weighs batches by size."""
    points = sorted((results.batches[batch].read + BATCH_MS * (k + 1) / ARRIVALS, results.batches[batch].records)
                    for batch in batches for k in range(ARRIVALS))
    sums = list(itertools.accumulate(weight for _, weight in points))
    return [next(ms for (ms, _), below in zip(points, sums) if below >= share * sums[-1])
            for share in (0.5, 0.99, 0.999, 1)]


def stretches(results: Results) -> list[tuple[str, float, float]]:
    schedule, end = faults.parse(results.setting.faults), results.setting.seconds
    starts = [fault.at for fault in schedule] + [end]
    calm = [("0 to 10 s", 0, 10), ("10 to 30 s", 10, 30), ("30 to 60 s", 30, 60), ("first minute", 0, 60),
            ("calm, from 60 s", 60, end), ("all before any fault", 0, end)]
    return [(name, start, min(stop, starts[0])) for name, start, stop in calm] + [
        (f"{fault.kind} at {fault.at:.0f} s", fault.at, stop) for fault, stop in zip(schedule, starts[1:])]


def by_stretch(results: Results) -> str:
    rows = []
    for name, start, end in stretches(results):
        if batches := results.between(start, end):
            late = [batch for batch in batches if results.batches[batch].is_late]
            last = max((batch * BATCH_S + results.batches[batch].read / 1000 - start for batch in late), default=0)
            commits = [float(results.batches[batch].committed) for batch in batches]
            struck = collections.Counter(what for at, _, what in results.events
                                         if start - 1 <= at < end - 1 and what != "back")
            rows.append([name, quantile(commits, 0.5), quantile(commits, 0.99), *latencies(results, batches),
                         f"{len(late)} of {len(batches)}", f"{last:.1f}",
                         ", ".join(f"{count} {what}" for what, count in struck.items())])
    return table(["stretch", "commit p50", "p99", "rows p50", "p99", "p99.9", "worst", "late", "caught up after s",
                  "struck"], rows)


def course(results: Results) -> str:
    worst = (f"{second}:{max(results.batches[batch].read for batch in results.between(second, second + 2)):.0f}"
             for second in range(0, int(len(results.batches) * BATCH_S), 2))
    first = (f"{batch.committed}/{batch.read:.0f}" for batch in results.batches[:30])
    return (f"The first batches' ms from close to commit and to rows: {' '.join(first)}\n\n"
            f"The worst ms from close to rows, by second: {' '.join(worst)}\n")


def protection(results: Results) -> str:
    rows: list[list[object]] = []
    for view in results.overviews:
        for job in view["jobs"]:
            row = [job["status"]["attempt"], job["workers"], job["twin_workers"], job["twin_in_step"],
                   ": ".join(filter(None, (job["status"].get("protection") or {}).values())), job["committer"]]
            if not rows or rows[-1][1:] != row:
                rows.append([(view["now_ms"] - results.first_close_ms()) / 1000, *row])
    return table(["from second", "attempt", "places", "second members", "in step", "protection", "committer"], rows)


def summary(results: Results) -> str:
    setting = results.setting
    lines = [f"{setting.workers} workers on {setting.machines} machines, {setting.rate:,} events a second and "
             f"{setting.cards:,} cards, seed {setting.seed}. {len(results.machines)} machines have reported, with "
             f"{len(results.batches)} batches of {round(setting.seconds / BATCH_S)}."]
    if results.has_rows:
        submitted_ms = next(recording["submitted_at_micros"] for recording in results.recordings
                            if recording["shard"]["index"] == 0) / 1000
        waited_ms = results.first_close_ms() + results.batches[0].read - submitted_ms
        lines.append(f"The first output came {waited_ms / 1000:.1f} s after the submit.")
        lines += [f"**A reader says: {text}**" for recording in results.recordings for text in recording["problems"]]
    else:
        lines.append("**A reader's recording is missing, so times end at the commit and count for no gate.**")
    return "\n".join(lines) + "\n"
