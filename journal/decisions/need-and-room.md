# A job's workers, by need and room

**The problem.** 64 one-core workers on one machine, each with a `--host` of its own, were a minute behind from Kafka to Kafka on 28 cores, and 23 to 36 s behind in a surge on 16
([lag](lag.md), [publishing](publishing-stage.md)). All 64 computed, as twins. [The rules for a crowd](spread.md) went by the names that workers gave, and by lanes' time alone.
They were five cases with ten thresholds.

## What a worker costs before it works

Ten one-core workers on 4 cores of a busy AMD EPYC, Java 25, TLS, `--spread all --twin off`, at 10,000 records a second. One run; each thread's CPU time by the scheduler, in ms a second and worker:

| seconds after the submit | optimizing compiler | quick compiler | loop | lane | block writers | collector |
| --- | --- | --- | --- | --- | --- | --- |
| no job, 15 s after the start | 2 | 5 | 8 | | | 0.7 |
| 10 to 20 | 136 | 57 | 129 | 32 | 13 | 1.8 |
| 40 to 50 | 83 | 12 | 41 | 8 | 8 | 1.5 |
| 80 to 90 | 22 | 3 | 30 | 6 | 3 | 0.2 |

**The "0.15 core" is a compiler that has not finished.** It is the figure at 45 s. At 85 s it is 0.06, and 0.04 without the compilers. We had expected timers, flushes and system calls.
In `perf`, the kernel is 19% of the loop's time, BoringSSL 6%, and Java code 68%, in which no compiled method has over 3%. Each runs too seldom to be optimized soon. There is already one `recvfrom` for each `sendto`.
So the loop's floor with these messages is about a quarter of its 30 ms, and no single change leads there.

Flags, on workers that ran side by side at 20,000 a second. CPU seconds in the job's first 60 s, and the loop's ms a second after that:

| flags | all | optimizing compiler | loop afterwards |
| --- | --- | --- | --- |
| as shipped, two workers | 16.4, 15.9 | 7.5, 7.4 | 38, 37 |
| the quick compiler alone | 6.8 | none | 46 |
| Netty, streams and the protocol kept from the optimizing compiler | 13.5 | 4.0 | 48 |
| the same, with a tenth of their thresholds | 13.7 | 4.3 | 43 |
| those packages inline nothing | 12.4 | 4.1 | 50 |
| the same, with a fifth of their thresholds | 14.4 | 5.5 | 47 |
| `InlineSmallCode=1000` | 13.5 | 4.9 | 38 |
| and `FreqInlineSize=60` | 13.6 | 3.9 | 49 |

A second run, over 70 s, kept single hubs from being inlined. As shipped, three workers took 17.5 to 18.1 s. Netty's pipeline and buffers alone gave 17.3 and 19.3 s; `Messenger`, `Wire`, `Scope`, the catalog and streams
alone 17.4; both 16.0 and 16.3; and with the JDK's class writer and digests 16.3 and 16.5.

**None was kept.** Those that save over 10% make the warm loop slower, on which an iteration's time depends, or take from a stage the inlining that keeps it from allocating. `InlineSmallCode=1000`
with forced inlining of a stage's steps is the next thing to try. What is left is to have fewer JVMs compile the job.

## Who shares cores

| way to tell | verdict |
| --- | --- |
| `--host` and address | It was the bug: containers have both of their own. |
| The kernel's `boot_id` | Virtual machines that are cloned from a running one may share it, and 600 would then be taken for one core. |
| That, and counters that must agree over time | Not built. It needs a history, and idle clones count alike. |
| **That, unless one network namespace shows two sets of addresses** | Kept. A doubt only falls back on the addresses. Clones whose containers all differ in their namespaces' numbers would still fool it. |

With that, the existing spares did most of the work.

## One rule

Nearly all old thresholds were a factor of two from an aim: state at 15% and 30% of a heap, and an iteration's b of 0.2 and 0.8, at which the best number is half or twice the present one. Twins halve the workers, and
were given up at lanes half busy. So `Need` works out an ideal number, and follows it once it is off by two. The whole process enters through the time that is left on its cores.

- **Not by the process's CPU as the load.** Most of a light worker's time is fixed, and more workers would raise it. Lanes under an eighth busy therefore never ask for more, however full the machine.
- **Compilers' time counts as left,** or every cold job would give up its twin.
- **A light job on machines of its own does not narrow.** A Kafka job is submitted before its load comes. It would narrow to a few workers, meet 4 million a second there, and widen onto cold ones in a pause of about a second.
- **Nor does a job give up workers because other programs fill its machine.** A fair scheduler would then give it less. Neither of these two was built.

## Measurements

64 workers on a quiet 32-vCPU AMD EPYC, Java 25, with a new seed each time and every answer right. The old figures are from the earlier entries, and were not taken in turn with these.

| Kafka to Kafka, 500,000 a second, 28 cores | computing | workers' cores | p99 |
| --- | --- | --- | --- |
| 721f7938 | 64 | 21 | 63 s |
| spares by kernel, and the one rule | 14 | 6.4 | 400.9 ms |
| and a share of 8 | 8 | 5.3, 4.7 | 401.9, 375.6 ms |
| a cluster of only 6 | 6 | 3.1 | 363.5 ms |

The vCPUs waited 16, 31, 2 and 6 s for their host in those runs, which explains the order of the p99s about as well as the workers do. The share of 8 surely saves a fifth of the CPU time.
**The rest of the way under 400 ms is not in the number of workers.**

| a surge from 1 to 12 million, 16 cores | cores before it | behind at worst |
| --- | --- | --- |
| bc494060 | 15.7 | 36.1, 23.3, 27.8 s |
| spares by kernel, and the one rule; no freeze met a computing worker | 3.1 | 3.7 s |
| the same; freezes met two, and one rebuild took 6.6 s. It had widened from 8 to about 16. | 3.4 | 7.6 s |

## Wrong guesses

- **That a job which lacks slack should widen at any price.** In the simulator, six workers with lanes half busy then had six more after 19 s in place of 24, and the worst latency was 507 ms in place of 337.
  So the usual price of a pause applies. We first blamed a wavering need for those 24 s; holding it steady changed nothing there.
- **That a new leader knows the machines.** One that has heard only some workers finds no crowd, and would give every spare a place. A unit test showed it.

## Left open

- A job may be late while a steep surge outruns the measurement and the spares' warm-up.
- With `--spread all`, 64 JVMs still compile the same code at once.
- A spare that takes a lost worker's place is cold.
- The move after a twin is given up can itself be late. Eight simulated workers on 8 cores gave theirs up at 2.6 million a second while on time, and the move's worst latency was 582 ms.
- 600 simulated workers at 4 million a second start on the same 288 as before, and are late for 2.3 s, where they were for 2.2 s.
