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
