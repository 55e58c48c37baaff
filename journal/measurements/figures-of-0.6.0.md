# The figures of 0.6.0 on one machine

[Performance](../../docs/performance.md) had the figures of a commit from before 0.4.0, and several had no script. These runs replaced them. Each section had a fresh virtual machine with 32 AMD EPYC vCPUs, on Java 25.
"Kept back" is the CPU time for which its vCPUs waited for the host. 0.5.0 and the new commit took turns, 0.5.0 first, with a new seed for each turn.

## Users' jobs, the untuned load and Flink, at a7a42d6d

The host kept back under 7 s in each run. Within a turn, all versions had the same digests for every batch.

| | 0.5.0 | a7a42d6d | by the medians |
| --- | --- | --- | --- |
| `user-jobs lists`, µs a record | 2.78, 2.40, 2.55 | 2.68, 2.93, 2.70 | 6% more |
| `text` | 8.88, 7.03, 6.52 | 7.45, 7.17, 6.86 | 2% more |
| `sliding` | 2.06, 1.78, 1.65 | 1.88, 2.16, 2.00 | 12% more |
| `timers` | 2.17, 1.87, 1.65 | 1.76, 1.85, 1.80 | 4% less |
| `jobs untuned`, million a second | 20.24, 19.66, 19.14 | 23.30, 20.05, 21.76 | 11% more |

80f9798 did 10.68, 13.36 and 12.46 on the untuned load. It has no `takt bench`, so it ran no other load.

**Flink is quicker than we had published.** `flink/run` did 10.38, 10.50 and 9.46 million a second. Earlier comparisons used a job from outside this repository, with its own generator, which gave 7.6 to 9.4 on other days.
That job did 9.51 on this machine, so the new one does not slow Flink. It reads Takt's own log, and with one slot its scores are the plain loop's.

## Calls, at bfedb78c

`WARM_UP=40 benchmarks/decide 20000 1000000 30`. Each answer had one row of its own record, and 800 to 1,000 repeats got the same answer.

| Run | Kept back, s | p50 | p99 | p99.9 | Worst, ms | Of 600,000 calls, over 100 ms or unanswered |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1,666 | 18,956 | 20,005 | 20,005 | 20,054 | all, and 251,241 unanswered |
| new | 569 | 151 | 693 | 799 | 861 | 550,579 |
| 0.5.0 | 293 | 143 | 373 | 446 | 526 | 485,957 |
| new | 68 | 96 | 162 | 185 | 205 | 265,408 |
| 0.5.0 | 203 | 2,884 | 4,624 | 4,760 | 4,903 | all |
| new | 0.4 | 56 | 87 | 130 | 157 | 4,094 |

The new commit was quicker in each turn, but it also had the calmer host in each. So these runs show no loss, and prove no gain.

The time kept back includes a refit that ran before the calls. **That refit was wasted:** we had guessed 12 ms for an iteration of 400,000 records, and it takes over 30, so our time limit ended each run before its kill.
Without a fault, 0.5.0 took 45.2 and 39.2 ms an iteration, and the new commit 39.4 and 32.9. The first turn did not finish.
