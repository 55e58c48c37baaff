# A warm start with no input to read ahead

**The problem.** On 256 one-core machines the main job was late for its first 38 s, although every node had [rehearsed](warm-up.md). The plan was a dry run of all stages before the clock.

**There is nothing to run it on.** ([We built it later](dry-run.md), for sources that offer records.) A job that starts at the end of a topic has no record yet. One that starts earlier has a backlog, is late by definition, and warms up on that. The synthetic log stands for an outside log, so it has nothing before its time either.
0.5.0 did read its first 32 batches ahead, for stage 0. That flattered every benchmark's start, and is gone: the source now only tells its rate. Records that are made up may not reach a job's functions.
A twin or a partner that comes later already warms all stages on true input and state, since nobody waits for it.

## What is cold

One worker's log of classes and compilations, for the 25 s from the first batch, after a rehearsal of 44 s, on Java 25:

| | |
| --- | --- |
| classes loaded in the first 3 s | 47, of which 37 are method handles |
| methods given to the optimizing compiler | 882, of which 81 are the job's own or its private loops |
| optimized methods that were thrown away | 71, of which 23 are of keyed state, and 17 the job's |
| a record's time on a lane | 4 to 5 µs in the first 2 s, 3 until 5 s, and then 1.25 |
| the compilers | 40 to 55% of the core for 20 s |

So loading is done with, and most compiling is still of shared code. The lateness comes from the job's own loops, which are profiled at first. A lane that is then saturated starves its compiler, and stays slow.
Our guess for the 38 s is that this befell the top merchant's owner, which gets about 280,000 records a second. Four cores cannot show that.

## What was built

| change | what it gains by itself |
| --- | --- |
| Both copies start before the clock. | The second twin began 0.1 s after the first and before batch 0, where it had begun 2.2 s later and then rebuilt for 1.5 s. In the simulator a worker that is frozen at batch 0 makes no batch late. |
| A new job has no round of stops. | Planning took 9 ms for 22, on four workers. On hundreds it no longer waits for the slowest. Not measured there. |
| An attempt opens its links while it waits for the clock. | Not measured. Pairs have links that the cluster's grid lacks. |
| The practice job has a scan, a parameter and rejects, and every third round has 8,000 records a batch with a hot key. | Methods thrown away fell from 71 and 53 to 34 and 51. No gain in late batches was seen. |
| The rehearsal has pairs if the node is set to. | Not measured. |
| [A cold start costs no protection.](protection.md) | |

## The runs

Four pinned one-core workers with TLS, twins, and 160,000 records a second, half of them on one merchant. The metastore, the coordinator and the client shared those four cores. The machine's load average was 70 to 140, so the noise is larger than most differences.
The runs were in turn, and every digest that was printed was right.

| | batches committed over 300 ms after their close | when |
| --- | --- | --- |
| before, with stage 0 read ahead and one twin at first | 5, 0, 11 | the first 2 s |
| now | 14, 11, 18 | the first 2 s |
| now, with the quick compiler at full priority | 21, 9, 71, 31 | up to 10 s |

**So the start is no quicker on one machine, and has about one second more of late batches.** It no longer sees the future, and runs twice from the first batch. The first output came 2 to 5 s after the submit.

## What failed

**Lowering only the optimizing compiler.** The JVM's flag lowers both, and we guessed that a busy lane then stays in the interpreter for long. The commit "Lower only the optimizing compiler's priority on one core" did it with `renice`.
The rehearsal mostly got through more batches, but the job's start was no better, and twice much worse. It was taken back.

## Not tried

- A lower threshold for [hot keys](hot-keys.md) in a job's first minute. It would spread just the lane that we suspect, but its second shuffle takes four hops on a large cluster, so only many machines can judge it.
- A practice job on the real cluster. Little of what it would warm is cold.
