# A job's start among many workers of one machine

**The problem.** With 24 workers of `--cores 1` on 32 cores, at a million records a second, 22 of a job's first 300 batches were late, where 3 are allowed. Nothing here mended that; [the dry run](dry-run.md#on-one-machine) did.

## What is cold

- On loopback a worker rehearsed only when a heavy job came, for 6 s. With 24 at once, one got through 1 to 31 batches. In the job's first second C2 then took 10 to 16 cores.
- Such a worker sees all 32 cores, so [the ways of one core](compiling-on-one-core.md) do not apply, and the job does not wait for its compilers. But its one lane gives both compilers a low priority.
- The job's own functions are cold, and a place gets 8,300 records a batch. With all else warm, batch 0's stages still take about 70, 110 and 120 ms, which leaves a backlog of six batches.
- The reader and the metastore take under half a core each, and the commit 60 to 150 ms of the first batch's time.

## What each change gained

Java 17, one run for each figure, cut off after its first 5 or 15 s. The host kept back far more in the run with 94.

| | late batches | the worst, ms |
| --- | --- | --- |
| before | 94, 28, 25 | 2,055, 1,111, 1,296 |
| the job waits for the compilers | 29 | 1,368 |
| that, and a rehearsal of 12 s | 20 | 869 |
| the ways of one core | 13, and 19 with that wait | 660, 805 |
| those without the threads' wait for C1 | 11 | 560 |
| the same with the usual inlining | 16 | 793 |
| without that wait again, and six compiler threads | 27 | 1,383 |
| the ways of one core, the wait, and 12 s | 11 | 565 |
| **workers rehearse from their start,** in a whole run | **14** | 730 |
| that, the coordinator too, and the ways of one core | 6 | 471 |

**We took the early rehearsal,** for 16 or more workers at one address that have a core for each lane. Fewer workers, or crowded ones, keep their cores and their memory. A worker then had 232 batches behind it.
That whole run had no late batch of 1,370 in calm, stalls, deaths and freezes. No test covers when it begins.

The ways of one core for every worker of one lane would halve what is left. They cost a full lane a tenth, and were not measured on small clusters, so they are not taken yet.
Even with both, the gate needs the job's own code to be compiled before its first record.
