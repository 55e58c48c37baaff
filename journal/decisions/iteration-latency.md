# The time of one iteration

**The problem.** A refit of 1M records took 4.8 ms an iteration on 16 idle vCPUs, where we wanted 2.6, and an empty
iteration took 1.9 where we wanted 1. Iterations cannot overlap, so every hand-off is paid in full: three times from
the loop to the lanes and back, two shuffles, and the tree up and down. The figures are from Java 25 in a KVM guest, one
run each. Runs of the same code differ by 10% on an idle machine, and by a factor of two on the shared one.

**What a profile showed.** In the empty job, 40% of a worker's CPU was system calls that wake or wait: 13% for
the loop's waking of its lanes alone. Encoding by reflection, our first suspect, was 7%. In the refit, the
compiler took 55 to 59% of the CPU, even ten seconds in, and `StrictMath.exp` 2%.

## Options, on an idle machine

| Milliseconds an iteration | Refit, mean | Its last 200 | Empty, after the refit |
| --- | --- | --- | --- |
| as it was | 4.8 | 3.1 | 1.9 |
| 128 iterations may be uncommitted (so in all below) | 5.0 | 3.5 | 2.2 |
| 40 ms between writes of the commit log, not 10 | 4.5 | 3.4 | 1.9 |
| only the quick compiler | 6.3 | 5.9 | 1.8 |
| only the quick compiler for the engine and Netty | 4.4 | 4.1 | 2.0 |
| lanes spin for 300 µs | 4.5 | 3.6 | 1.5 |
| the loop spins for 300 µs | 4.0 | 2.6 | 1.7 |

These were switches in a scratch commit, which was not kept. We kept the rarer writes and both kinds of spinning.
Keeping the optimizing compiler off the engine cut its time by 60%, but would slow every long job.

## Spinning (`Spinner`, d865601)

Four workers have 20 such threads on 16 cores, so a spinner must yield. But on a crowded machine a thread that
yields waits for another's whole time slice, where a sleeper would be woken ahead of it: with no guard, 200 small
iterations and their load took 22 s at a load average of 76.

| Empty iteration, 14 fairly quiet cores of the shared machine | ms |
| --- | --- |
| no spinning | 1.11 |
| the whole node stops spinning when any thread loses its core for 1.5 ms | 1.14 |
| no guard | 0.71 |
| **each thread stops after two losses, for 50 ms to 6.4 s** | **0.75** |

The first guard was probably always on, since any pause of the collector looks like a lost core. A thread spins only
after 32 short waits, so an idle node or a job with 100 ms batches does not, nor any on fewer than 4 cores. The price is CPU:
with all changes here, the refit is 14% faster (3.4, 3.4, 3.7 ms against 4.2, 3.6, 4.0, in turn on an idle machine) and
keeps 12 cores busy, not 8. On the busy machine it showed no gain: 5.9, 3.7, 8.8 against 3.8, 4.9, 6.6.
We did not try it under a container's CPU quota, which spinning uses up.

We did not build running empty stages on the loop, or skipping them. That helps only jobs with no records.

## Checkpoints

Without them the refit took 3.6 ms, not 4.65, and 2.2 to 2.8 once warm. Our guess was that slices on 16 lanes at odd
times each stop the whole cluster, so we wrote them in bursts on the cluster's clock (d2c2d0f). That was slower in
all three comparisons (6.1 against 5.8, 7.6 against 6.1, and 39 against 34 with 20M records; shared machine), and was
reverted. We kept the 5 s between checkpoints, because it bounds what a lost worker repeats.

A refit of 1M records once stored 539 MiB. A full checkpoint and its deltas take three copies, the one before is kept,
and by our reckoning that slow run lasted long enough to have both. Part of each was the card histories, which only the load
reads. A lane now frees the load's keyed state once an iteration is committed (0dd7450): state fell from 202 to 109 MiB,
and stored bytes from 185-233 to 78-123 MiB.

## A load of many small batches

`profiles/refit.json`, 10,000 batches of 100 records, loaded at 55 to 80 batches a second on a busy machine. We suspected
the 40 ms between an iterative job's commits. But that bounds nothing, since the window grows to 256 batches. The load's
batches ran one at a time like iterations, each a chain of some ten hand-offs between threads, only to hear that the
load goes on. A worker that has input for the next batch knows that, so they now overlap (78483a3). The busy machine
then did 90 to 220 a second, and an idle one the whole job in 8.3 s from the submit. The old build was not timed there.
In the simulator, 300 such batches take 301 ms where they took 1,165.

## What is left

- The refit of 100M records gained nothing: 101 ms an iteration before and 110 after, in one run each.
- The first 400 iterations take two to three times as long as the last. Lower priority or fewer threads for the compiler
  showed nothing above the shared machine's noise.
- With 30M records the lanes were busy only 40 to 45% of the time. A shuffle starts only when all of a worker's lanes have
  ended the stage, and the busiest merchant gives one lane about twice its share of the last stage. The balancer
  sees only a lane's sum over all stages. Sending parcels as they fill, and balancing by stage, are untried.
