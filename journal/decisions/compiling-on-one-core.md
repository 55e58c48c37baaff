# Compiling on one core

**The problem.** With pairs on one-core machines, 149 of a job's first 600 batches were late [on 248](../measurements/pairs-on-248-machines.md), and 591 [on 600](../measurements/where-the-time-goes.md).
Every core was full for 10 s, and the optimizing compiler (C2) worked for 12 s after the start. So we blamed C2, and planned a practice job on the real cluster.

**The cause was the other compiler.** One flag lowers the priority of both. Beside the rehearsal's many threads, the quick compiler (C1) got a twentieth of the core, and drops a task that has waited for long.
So 45% of the loops' time in the rehearsal was in the interpreter, a slow machine got through 25 to 50 batches in 50 s, and the real job began with hardly any compiled code.
At its start the same happened again to the job's own code.

## How it was measured

Workers were pinned, with Java 25 and TLS, and each had an identity of its own as a machine. A place got 13,000 records a second, as on 600. The job was submitted about a minute after the nodes' start.
The machine's load average was 35 to 70, so its cores were about as slow as the rented ones, and noisy. Each figure is of one run unless several are given. The runs' digests were not checked.

- **Half a core:** 8 workers on 4 cores, in a grid of two hops. That stands for the slowest machines. A batch counts if it was committed over 300 ms after its close.
- **Side by side:** four workers of one job on a core each, with different flags, and batches of 40 ms for as many messages as on 600. Only their threads' CPU time counts.

## What each change gained

| half a core, each on top of the one before | batches over 300 ms | the worst, ms | C2 after batch 0 |
| --- | --- | --- | --- |
| before | 39 | 1,530 | 8.8 s in 40 |
| C1 after 30 calls, and C2 30 times later than usual | 52 | 1,662 | 1.6 s in 40 |
| C1 at full priority | 24 | 936 | 1.2 s in 20 |
| threads wait for C1 | 10 | 724 | 1.3 s in 20 |
| C1 at a low priority again, and a rehearsal of 8 workers at its own pace | 9, 12 | 709, 946 | 1.1 s in 20 |
| a rehearsal of 4 workers, and the decoder made before the clock | 4 | 546 | 1.2 s in 20 |

That left the high thresholds in, which we then took back, as below. Three runs in turn, of which the first two met a quieter machine:

| half a core | batches over 300 ms | the worst, ms | C2 in 40 s | loop and lane, ms a second, from 3 to 10 s |
| --- | --- | --- | --- | --- |
| now | 3 | 421 | 3.6 s | 86 and 27 |
| before | 9 | 604 | 7.8 s | 119 and 40 |
| now | 6 | 629 | 4.9 s | 111 and 35 |

So taking C2 away gained nothing by itself, since it only had time that nobody wanted. A thread that waits for C1 leaves it the core, even at a low priority.
[An earlier try](warm-start.md#what-failed) had only raised that priority, and was lost in the noise.

| side by side, ms of CPU a second | C2 before the job, s | C2: 0 to 3 s | 3 to 10 | 20 to 40 | loop: 3 to 10 | after 2 minutes | lane: 3 to 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| C2 after 150,000 calls | 2.6 | 11 | 11 | 17 | 181 | 177 | 90 |
| after 30,000 | 6.6 | 151 | 56 | 59 | 148 | 125 | 42 |
| after 5,000, as usual | 14.9 | 265 | 128 | 109 | 118 | 111 | 35 |

**High thresholds were a mistake,** and were in 80d12e08. They trade work at a low priority for work that batches wait for, and leave the loop slower for minutes. By its share beside the kernel's, that is a third. The table overstates it if that worker was a committer, which we did not note.
We had believed that C2 gains only 15% on the loop, from a run in which it had not finished yet. What helps is to make C2 cheaper, and to have it done before the job.

| side by side, 40,000 records a second | C2 in the first minute | loop, warm | lane, warm |
| --- | --- | --- | --- |
| `InlineSmallCode=5000`, as on larger workers | 8.3 s | 114 | 56 |
| 500 | 3.6 s | 112 | 57 |
| 1,200, on a committer | 7.0 s | 154 | 59 |
| the same with less inlining of other kinds | 3.9 s | 150 | 61 |

At 13,000 records a second, 1,200 took 4.9 s where 5,000 took 10.5. We chose 600. With 5,000, a whole send or stage is compiled again for each caller, in up to 1.2 s a method.
**The price:** a step of the job is no longer one method, and allocates its records. Flat out, two such workers' lanes took 15.7 and 16.0 s where two others of the same job took 13.3 and 15.0, and their collectors about 20 ms a second where the others' took under 10.
The JVM has no such setting for only some methods. Where one-core lanes are to be full, `-XX:InlineSmallCode=5000` undoes it.

## The rehearsal

| flaw | now |
| --- | --- |
| Its rounds got quicker whatever the machine, so a slow one rehearsed only a backlog's paths. | The interval halves only after a round that was on time. |
| A round ended before a lost member had joined again, and every other round had no pairs. | The first round waits for the join. One round has no pairs, for two hops and a rebuild. |
| No key was split. | One is in every other second, so that C2 sees both ways. |
| Most of its time went to losses and new jobs. | After three rounds, most are calm. A whole core ran 1,100 to 1,200 batches in 58 s, where it had run about 300. |

Eight workers would give pairs two hops, but on half a core they took 21 s to set up, and then declared each other down.

## On 170 machines

75 places with a worker's load on 600, on calmer hosts than the 600 had. With all of the above, three runs had 13 to 18 late batches, all in the first 2 s, and a p99 of about 700 ms in the first minute.
Half of the workers of one run had the old inlining. From 3 to 10 s their C2 took 44% of the core, and the others' 20%. Warm, their loop and lane were 5% cheaper. Waiting for the compilers before the clock made no difference there, after a minute's rehearsal.

The traces showed three more causes:

| cause | evidence | change |
| --- | --- | --- |
| The window held one batch until the first commit. The committer sets it by the batches that close within 1.2 s, and began seconds before the clock. | Batch 0 was committed after 435 ms. Batches 1 to 4 were given to no lane until then, and took 750 to 850. | It counts from the job's origin. |
| Both compilers had one priority, and shared the core while batch 0 waited for C1. | In its first 300 ms C1 had 72 ms, and C2 98. | Only C2 is lowered, with `renice`. Without that program, both are. |
| The benchmark's readers were cold. | They had the first rows 170 to 380 ms after the commit, where later ones take about 20. | Readers that share a job's rows rehearse before the submit. |

With the three together, one run had 12 late batches. They were committed 476, 510, 434, 406, 368 and 323 ms after their close, and their rows came 25 to 70 ms later. The worst row took 675 ms in place of 1,069.
**That still misses a p99 of 400 ms in the first minute,** which allows about six batches' rows. The build before all of this had 90 late batches on those machines, and a worst row of 3.0 s.

## Other options

| option | verdict |
| --- | --- |
| The engine only in C1, without profiling | Its loop was a tenth quicker than with profiling, and can never get quicker. C1 has twice the work. Not kept. |
| Lower thresholds for the engine than for the job | Meant to keep C2 out of the first 2 s. In the first second it took 260 and 370 ms in place of 440 and 480, since it then took up the engine, and lanes were twice as dear for 4 s. Not kept. |
| C2 at nice 2 in place of 7 | At 30,000 records a second on half a core, 105 late batches in place of 67, though the worst took 1.2 s in place of 1.7. Not kept. |
| A practice job on the real cluster | Not built. Messages take half of a real worker's core already, so it could run at twice real time at best. In one process, four workers run ten times as many batches. Links are opened before the clock anyway. |
| Java 25's stored profiles | Not tried again. They spare the profiling, and not the compiling, which is the cost. |

## What is left

[The dry run](dry-run.md) has since taken this up.

On the rented machines C2 takes a quarter to a third of a full core through the first second, and hosts then keep back up to a fifth. A process without privileges cannot pause it, nor raise its priority again.

The first batch takes about 250 ms of CPU time on these cores, half of it in C1, for some 120 methods of the job and its private loops. Nothing can compile those without calling them, and no record exists yet.
So the first few batches can be late on a slow machine. Two workers on one core stay cold, since both rehearse at once. The flags apply only where the process has one core. Workers of two to four cores were not measured.

**Kafka gains CPU time, and no latency was shown.** Four workers with pairs took 60,000 records a second, beside a broker and a load that crowded two cores. From the load's fifth second they took 53 and 55% of a core in place of 66, and less afterwards.
The worst row of the first 5 s took 1,087 and 740 ms, and 651 before. The rehearsal of a Kafka job has no pairs.
