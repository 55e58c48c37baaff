# One attempt that recovers sooner

**Problem.** At 0dc1a56, 600 machines caught up 1.1 s after a kill and 2.8 s after a freeze, of which 1.2 s went to noticing it. A worker
that paused for 400 ms in every 500 was never removed. This is the rival of [twins](twins.md), and what
a cluster without room for them gets.

## Where the time went

The simulator's drill on 600 workers, seed 1, with `--twin OFF --drill kill,freeze,pause`. Times are in ms.

| | before | kept | half a second |
| --- | --- | --- | --- |
| from a freeze to the verdict | 1,114 | 850 | 550 |
| from the verdict until the starts are written | 370 | 262 | 259 |
| starting, loading and replaying | 399 | 247 | 246 |
| catch-up from a freeze | 2,492 | 1,763 | 1,269 |
| catch-up from one pause of 600 ms | 793 | 765 | 2,651 |

**Kept (b1eb754).** Above 24 workers the coordinator pinged a suspect only after its peers had given up. Now both ask at once. And the
new roster went to every worker just before the stop did, which was two rounds of 600 messages on one core. Now they share a packet.

**Not kept (7d92112):** a verdict after half a second. It gains 0.5 s on a freeze, and evicts a worker that has only paused. That costs
0.5 s more than waiting, and leaves the worker out for up to 15 minutes. We expect more pauses than freezes on rented machines, but have not
counted them. The rest of its 2,651 ms was a fault that it uncovered. The coordinator knew of no commit until the next heartbeat, took the
attempt for stuck, and began another for the returned worker. A large attempt now reports its first commit.

**Not built: rebuilding on suspicion.** The job stands still from the first missing frame, so beginning the procedure early is the same
as an early verdict. That leaves fetching ahead. The lineage is already read while the workers stop, and loading is a part of the 247 ms.
Replay, the larger part with real state, needs the survivors' parcels and so the new layout.

**Not built: copying state ahead of a move.** With twins a move makes no batch late. Without them, a large cluster's pause is mostly the
coordinator's rounds, and a small one moves little at a time.

Three seeds with `--drill kill,freeze`, catch-up in seconds:

| | before | at b5f6395 |
| --- | --- | --- |
| kill | 0.81, 0.86, 0.81 | 0.66, 0.67, 0.67 |
| freeze | 2.49, 6.61, 2.26 | 1.86, 6.32, 1.71 |

In seed 2 the verdict took 3.8 s. The drill strikes 1.5 s after each catch-up, so the job still counted as cold.
The drill has almost no state, so real machines take longer. The goal of 1.2 s for a freeze is missed.

## Slow workers

The stolen-time rule sees one cause, and only above 24 workers. We wanted the effect on batches.

| signal | why not |
| --- | --- |
| the longest step in each manifest | In a backlog every worker starts late, so it names anyone. |
| whose frame comes last | A worker that waits for the slow one is late too. It was [a weak signal](../measurements/starved-machines.md) on 270 machines. |
| each worker's own delays in every receipt | It works, but adds to every batch, and stops when receipts do. |
| **each worker reports its own long delays** | Kept. A sound worker sends nothing. |

What the simulator's tests changed in the first version:

- **A stutterer that is only left out of the job still holds blocks.** When another worker then froze, a block had one holder that answered, and
  a batch was late in spite of twins. So a worker that stands still is marked down.
- **A worker that needs 128 ms a batch has no step of 200 ms,** though it falls behind for good. Its late start now counts as its own.
- **One key that takes 300 ms a record makes any worker look slow,** since a lane's time is shared among key groups by their records.
  We let a known offender be left out again at once, and the same sound worker went twice. Now slowness counts again only once an exclusion
  has helped. The first exclusion is still in vain, and the balancer keeps moving groups in that case.

**The simulator missed one case.** On 600 real machines, sound workers of a new twin stood still while they loaded and replayed, and one was evicted
in two of three restarts. Since 7330a43 those delays do not count.

The stolen-time rule stays. Its machines add tens of milliseconds, far below the 200 ms that justify a rebuild, and it knows them before a job
starts. A slow disk is not blamed either, since a block needs only two of three.

## Against twins

    takt bench --workers 12 --rate 2000000 --cards 2000000 --twin on|off --fault kill-worker,freeze-worker,stutter-worker

16 vCPUs of an AMD EPYC, Java 17, TLS, with another benchmark on 8 other vCPUs. Three runs each in turn, of about a minute, with every digest
checked. `off` ran at 90a245e and `on` at the next commit, which differs only for workers that share cores. Latency is to the rows.

| | one attempt | twins |
| --- | --- | --- |
| kill: catch-up | 0.93, 0.87, 0.64 s | none late |
| freeze | 1.90, 1.57, 1.42 s | none late |
| stutter | 4.86, 4.22, 5.32 s | none late |
| worst latency | 1,636, 1,398, 1,379 ms | 236, 201, 260 ms |
| p99 outside faults | 266, 213, 237 ms | 173, 163, 177 ms |
| workers' CPU, cores | 6.4, 5.1, 5.4 | 7.4, 6.5, 7.7 |
| workers' peak memory | 7.0 to 7.1 GiB | 8.5 GiB |
| state | 190 to 209 MiB | 416 MiB |
| stored | 2.6 to 2.7 GiB | 2.3 to 2.4 GiB |

The CPU figures include compiling and recoveries, which hide much of the doubled lane time. The highest rate was not measured. Each twin has half
the lanes, so it can be little more than half of one attempt's.

In the drill on 600, twins made no batch late through the same three faults, and the worst took 155 ms from close to commit. One attempt caught up
from the stutter in 5.1 s, and from the loss of a host of 8 workers in 1.8 s.

**Twins win wherever they have room.** Even the half-second verdict is three times too slow for 400 ms.
