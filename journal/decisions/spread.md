# How many workers compute a job

**Problem.** Every job used every worker. At 0dc1a56, 48 workers on 8 cores were late in every batch, a refit's iteration took 43 ms
on 600 workers and 1.3 on four, and 100 tiny jobs on four workers fell a minute behind and got workers declared down.

**One mechanism.** A worker beyond the spread is treated like a starved one, which the engine already knew how to leave out:
one attempt hands its groups over, and the next runs without it. Routes keep the cluster's grid without its empty rows and
columns, so a narrow job's links are open already.

| question | options | choice |
| --- | --- | --- |
| Does an iterative job start narrow and grow, or wide and shrink? | A source does not tell its size, and a load can fill a few heaps between two heartbeats. | Wide. It costs the first seconds, but never fails a job that ran before. |
| Does a light paced job shrink? | The main job is light at night, and would be late in the morning. | Only where more than 8 jobs run. |
| How are shared cores seen? | The JVM's count of processors is a container's quota, and would make every container of a host look like the same core. | The union of the workers' CPU masks on one host. |

For iterations we take the time as W / n + c n. The lanes' busy share b gives the ratio of the two terms, so the best n is
n sqrt(b / (1 - b)), and no time has to be measured.

**What it did not fix.** With 100 jobs on one worker each, on 4 cores, the backlog still grew for the first 20 to 50 s. The compilers took
1.3 cores, the workers' loops 0.8 and the block writers 0.5.

## Spares on a crowded machine

With 26 workers on 4 cores, four computed, and the job was on time once it was warm. But at its start all 26 loaded it and warmed it up, which
filled the machine. Rehearsing on all of them was worse: the cluster took 38 s to start, and lost workers and its leader. Since b5f6395 a
worker without a core of its own does neither. A loss on such a host is then repaired by warm workers, and the spare loads the job afterwards.

    takt bench --workers 48 --rate 400000 --cards 1000000 --seconds 30

8 vCPUs of an AMD EPYC, Java 17, with another benchmark on 16 others. Three runs each in turn, with every digest checked.

| | 90a245e | b5f6395 |
| --- | --- | --- |
| late batches in seconds 15 to 45 | 104, 1, 34 | 0, 0, 0 |
| p99 to the rows in those seconds | 6,500, 301, 2,515 ms | 314, 287, 336 ms |
| late batches from the first on | 254, 112, 146 | 109, 94, 78 |
| first output after the submit | 11.3, 7.3, 8.7 s | 4.0, 3.9, 8.4 s |

**The start is still late, and p99 is far from 170 ms that early.** A cluster on one machine does not rehearse, so 4 workers on 4 cores also had 32
late batches. With a rehearsal on the computing workers, 26 still had 31. The spares then took over a third of the CPU time, since each
compiles the block store's code for the copies that it holds. Keeping copies on the workers that compute is the next thing to try. In one run of
the 26, no row after second 35 took over 155 ms, and a spare took 3% of a core.

## The refit on a large cluster

Narrowing was not enough. On 500 machines the refit still needed 23 to 50 ms an iteration, and did 1,435 in 70 s, where 2,000 should take 30 s.
There were two causes.

- **Key groups.** The job kept the 16,384 that suit the whole cluster. An iteration has 10,000 records, so nearly every record met a table
  and a cached slice of its own. On 4 local workers that took 10 ms an iteration, and looking slices up was 31% of the lanes' time.
- **The way down.** On 75 machines with 1,024 groups it went from 75 workers to 24, 6 and 3, in steps of 5 s, and needed 25 s in all. A wide
  attempt's lane time is mostly fixed cost, so the formula narrows too little. On 600, each step also waits 4.8 s for heartbeats.

We weighed starting every iterative job narrow, with a guard against a load that fills the heap. That guard would have to act between two
heartbeats, on workers that also run the fraud job. Asking the source for its size needs no guard: a source that does not know starts wide, as before.

So sized, the refit took 32 s on the cluster of 600, at 10.7 ms an iteration. Four hops of 1 ms and cold code are most of that. One worker alone would have no hops, and is the next thing to try.

## Spares that cost nothing

48 workers on 8 cores were late for their first 15 to 20 s, with 8 computing. Each thread's CPU time showed why. At the first checkpoint the
40 spares took 4 of the 8 cores, since each loaded and compiled the block store for its first copies. The job also had 2,048 key groups, for all 48 lanes, and so
12,000 puts in a checkpoint. On a busy machine, one run each, of 200 batches and 300 in the last:

| change, each on top of the kept ones before | late batches |
| --- | --- |
| 256 key groups, a warm-up, and output copies only on the workers that compute (not kept) | 152 |
| the same, with all nodes in one session, so that the compilers' low priority counts between processes (not kept) | 120 |
| spares hold nothing and are not in the grid, and 4 workers compute in place of 8 | 41 |
| a rehearsal of 8 s when the heavy job comes | 30 |
| a rehearsal of 6 s, and Netty's buffer pool is not inlined | 3 |

The first two were throwaway patches. **We wrongly took the output for the spares' cost;** it was the checkpoints, whose homes follow from the roster. So the
roster now names the spares. One that takes a lost worker's place on its machine leaves every other machine's place in the grid as it was.

The last step was a surprise. Idle spares get the same heartbeat timers, so all 44 reached the optimizing compiler's threshold for one of Netty's
methods in the same second, and each took 0.35 s to inline the whole pool into it. That stalled the job for 2 s, about 25 s after the cluster's start.

In turn on a quiet machine, 83cc273 had 285, 153 and 168 late batches, and 30680b6d had 0, 3 and 0.

## A hundred light jobs

With 100 jobs of 1,000 events a second on 4 cores, a batch of 100 records cost about 4 ms in all, and the cluster did 600 of the 1,000 batches a second.

| cost | change |
| --- | --- |
| Each batch's rows, some hundred bytes, were a block with three copies and three fsyncs. | Up to 2 KiB go into the manifest, if one worker computes the job. |
| Every worker loaded every job, and reported it in each heartbeat. | Only those that compute it do. A loss now waits for the load. |
| A checkpoint was up to 1,500 puts for each job, from 256 key groups. | A job that comes to 8 others gets 32, or 4 for each lane. It cannot spread further later. |

In turn, 83cc273 was late in every batch, and still 9 to 12 s behind 20 s after the last submit. 30680b6d is on time from about then, and
**late until then, by up to 17 s.** The worst are probably the first eight jobs, which start on all four workers and are then narrowed. The compilers are the rest: in one run on a busy machine with the quick one alone, before these changes, the worst delay was 3.6 s in place of 28. A flight recording misled us into blaming the interpreter, since starting it on Java 17 throws all compiled code away.

Not built: holding a job's clock back until the earlier ones are on time would only hide the delay, and only for a synthetic log. Keeping a light job's own classes
from the optimizing compiler is what we would try next.
