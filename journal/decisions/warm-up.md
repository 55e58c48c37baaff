# Warming up

**Problem.** A new cluster of 600 one-core machines was late for its first 7 s, by up to 2.8 s. Later jobs on it were nearly on
time, so most cold code is the engine's. [Compiler flags](one-core-workers.md) had not helped. Current figures are in
[the manual](../../docs/warm-up.md).

## The engine

| option | verdict |
| --- | --- |
| Stored profiles of Java 25 | A fifth off in an earlier test, and they reach neither hidden classes nor Java 17. Not tried again. |
| A hidden job on the real cluster | Not built. It would write to the real metastore and disks, could not rehearse a loss, and would miss workers that come later. |
| Rehearsing the fraud job | Not built. It would warm one job's own classes, which no user's job could have. |
| A private cluster in each node's process | Chosen. It runs the shipped code, so it follows every change of the protocol. |

One core, one run each, in rounds of 2 s with rests for the compiler:

| workers in it | first commit | batches after 17.5 s |
| --- | --- | --- |
| 10 ("Rehearse the engine in a new node, and warm a heavy job up before its clock starts") | 5.1 s | about 160 |
| 6 | 4.0 s | 530 |
| 4 | 3.5 s | 748 |

Ten spent their first seconds on TLS handshakes. With 24 such workers on one machine, the one that we looked at got through 13 to 25 batches in 15 s.
That already removed the late batches, so **loading and linking matter more than the optimizing compiler.** The manual's table
was measured with ten. Six is the least that gives a grid of two hops, or twins of three. Four hops are not rehearsed.

The second twin was rebuilt in 0.6, 0.2 and 0.9 s with the warm-up, and in 6.9, 4.8 and 4.4 s without. The cold one also
started later, and so had 70 batches to replay against 2 to 22.

We feared that the practice job would spoil the compiler's profiles for the real one. Two one-core workers, unpaced, the second half of
62 million events, in millions a second, in turn: 3.74, 2.95 and 3.90 without a rehearsal, and 3.80, 3.14 and 3.31 with one. The
machine was busy, and the ranges overlap. A small cost is not ruled out.

An idle worker held about 450 MB during the rehearsal. We did not run it at a lower priority: a preempted idle thread would hold up
the collector's pauses and the buffer pool's locks for the real node.

## Upgrades

Two one-core workers, 200,000 events a second, a million cards, three runs in turn on a busy machine:

| | worst delay, ms | the `upgrade` command, s |
| --- | --- | --- |
| code is loaded after the stop | 1,303, 1,581, 1,532 | 3.7, 6.5, 5.8 |
| loaded and warmed beside the old code | 936, 1,109, 963 | 7.8, 8.9, 7.5 |

By reading, the rest is the checkpoint and the loading of all state. Handing state from the old lanes to the new in memory would
cut that, but a loss before the next checkpoint would then need the old code for a replay. That was [built later](live-upgrades.md).

## Many tiny jobs

75 jobs of 1,000 events a second, on 4 workers and 3 cores. The compilers took 0.85 of a core, and **we wrongly blamed each job's
private classes.** With one program shared by all jobs, as a throwaway patch, they took 0.82: it is the engine, compiled in four
JVMs. Sharing did help the start: no job was over 3 batches behind, where without it they were up to 78 behind and on time 12 s
after the last submit (one run each; an earlier one needed 30 s).

We left it out. Jobs from jars would have to share static fields and whatever `define` has read, so a second job could silently get
the first one's model. Sharing only for built-in jobs would be a private fast path.

A sound worker was declared down 3 s into such a start, with ten jobs loading. The coordinator's patience now grows with the number
of jobs that are cold, as it does with the number of workers. That happened in 2 of 3 runs before, and in none of 3 after. Those
three shared their cores with other heavy work, and stayed 5 to 11 s behind throughout.
