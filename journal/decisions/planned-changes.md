# Planned changes without a late batch

**The problem.** Restarting, adding or retiring a worker cost 2 to 4 s on busy cores. SIGTERM was a crash, and a move saved, sent and loaded its state while the job stood still.

## How the state gets ahead

| option | verdict |
| --- | --- |
| Many small moves, as joins did with 6 MB a lane. | Removed. Each step is an attempt and a calm second, so 300 MB take a minute. |
| The taker loads the checkpoint, and the move carries the changes since. | Not built. Those are 5 to 20 s of changes, unless the whole cluster writes a checkpoint flat out for one worker's sake. |
| A snapshot by copy on write. | Not built. A table has room for one such saver, and a checkpoint holds it most of the time. |
| The taker replays beside the live job. | Not built. It needs two attempts on one worker. |
| **The giver copies a key group between two stages, and holds the piece until its batches are committed.** | Built. Entries carry their batch, so each round is a delta, and one that comes twice does no harm. |

Our first idea was to leave uncommitted entries out of a piece. That loses a key whose later write is undone. A copy that is older than the checkpoint is not used,
since the giver may have swept the marks of keys that were cleared since.

A stopping worker says so only in its heartbeats. The roster's `LEAVING` would have been less code, but a new leader reads that as a retirement.

## Measurements

`benchmarks/planned-changes TAKT 4 700000 10000000`: all nodes on 4 cores of a crowded machine, Java 17, no twins. One run each, with no check of the rows, and a build
overlapped the end of the old one's. Batches that were committed 400 ms late or more, and the worst:

| | 721f7938 | copied ahead |
| --- | --- | --- |
| SIGTERM | 12; 1,320 ms | 2; 488 ms. The process ended after 4.1 s. |
| its return | 0; 328 ms | 0; 326 ms, but it had no key groups yet after 15 s |
| retiring another | 6; 473 ms | 2; 445 ms |

**So the goal of no late batch is missed on those cores.** The last changes still took up to 143 ms to move. We have not profiled that; each giver scans its tables once more.

## N443 in the simulator

A drill's restart on crowded cores paused for 251 ms. Nine tenths of that were [the simulator's scale](../bugs/N552-freeze-after-a-widening.md). One real cause remained: a move that began just after a checkpoint had the giver save all leaving key groups in the pause.
The giver now makes one more round first, which took that pause from 140 to 87 ms at a scale of 5,625. That rule has no test of its own.

At that scale the worst batch still takes about 440 ms, and 350 to 430 ms with no restart. At a scale of 400, where a batch has its real bytes, three seeds take 303 to 329 ms. `CrowdedCoresTest` now runs at 400.
Real processes were not measured again. There the giver still scans its tables in the pause, for which the simulator charges nothing.

## The moment of a change

A new attempt undoes the batch under way. When frames by range shifted the timing of `CrowdedCoresTest`, a restart fell 110 ms into a batch, which then took 413 ms. A planned change now waits for the next commit, for 200 ms at most.
The worst batch of seeds 1 to 3 took 317, 328 and 327 ms before the shift, 413, 362 and 325 after it, and 277, 330 and 295 with the wait.

That in turn moved the other test's freeze to just before a checkpoint, and [showed an older fault](../bugs/N552-freeze-after-a-widening.md#it-came-back).

## Left open

- The new attempt still costs about 50 ms and 1.25 ms a worker. Above about 150 workers that makes batches late, unless a twin hides it.
- A worker that returns with cold code can still make batches late (G7). Kafka sinks were not measured.
- A stopped worker takes its kept parcels along, so a loss before the next checkpoint rebuilds more.
- A key group is copied in one task, which holds its lane up for that long.

Tests: `PlannedChangesTest`, and the storms' `RESTART_WORKER`.

## The coordinator's shape

`LeaderTerm` knew the jobs' supervisors, and nearly all classes knew it: 60 formed one circle. Now `Reign` writes, `Membership` sees jobs as `LedJob`s, `LeaderTerm` is what
jobs share, and `Leader` is on top. That added lines. The last two circles [went later](one-table-of-remedies.md). `SlowWorkers` and `StarvedWorkers` keep their rules, since
the simulator lacks the pauses and compilers that those were made for.
