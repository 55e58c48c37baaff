# The figures of 0.6.0 on one machine

[Performance](../../docs/performance.md) had the figures of a commit from before 0.4.0, and several had no script. These runs replaced them. They ran on fresh virtual machines with 32 AMD EPYC vCPUs, on Java 25.
"Kept back" is the CPU time for which its vCPUs waited for the host. 0.5.0 and the new commit took turns, 0.5.0 first, with a new seed for each turn but in the refit.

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

A profile of `sliding` on a crowded machine showed no method that is new or has grown much. Whether its loss is real is open.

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

## A heavy refit and a backlog, at 23ac1be6

This machine's host kept back up to 37% of all its CPU time, and we learnt that only at the end. For the later runs we looked at the stolen time during the build.
To save time, the two versions' refits ran side by side on 16 cores each.

| Runs | Kept back, s | Outcome |
| --- | --- | --- |
| `iterations heavy`, and then `heavy calm` | 4,676 in 404 s | Neither version finished in the 190 s that we allowed. |
| `backlog`: 0.5.0, new, and new with `order=partition` | 4,918 in 418 s | None finished in 130 s. |
| `iterations heavy` | 1,856 in 204 s | Neither finished. Both were rebuilding after the kill: 0.5.0 from iteration 1,344, and the new commit from 1,505. |
| `backlog`: 0.5.0 and new | 2,592 in 280 s | Neither finished. |
| `iterations heavy` | 311 in 152 s | 0.5.0 paused for 12,346 ms at the kill, and the new commit for 12,757. Iterations took 58.7 and 58.4 ms on average, where a calm host gave 33. |

The last run's models had the same checksum in both versions. No run without a kill finished to compare with. **The gate of 10 s is missed** in the one run that counts, and the cause of the pause was not traced.

## Flat out, at 371adcd1

The host kept back under 3 s in each run. All 1,150 digests of each Takt run were the plain loop's. Flink ran after each run of the new commit.

| | million a second | the workers' cores |
| --- | --- | --- |
| 0.5.0 | 24.12, 26.03, 28.28 | 14.5, 14.7, 14.6 |
| 371adcd1 | 27.92, 30.85, 27.27 | 14.5, 14.9, 14.7 |
| Flink | 10.57, 9.35, 11.16 | |

That is 7% more by the medians and 10% by the means, and the third turn went the other way. [The last comparison](../decisions/record-cost.md#a-fourth-time) gave 14%. **The gate of a fifth is missed.** No further change was tried.

## Unchanged Kafka, at 371adcd1

These ran on the same machine, between the runs above, with a driver from outside this repository. Three unchanged brokers had their logs in memory, and topics had 16 partitions. The sink had `shards=8`.
Takt had 4 workers of 4 lanes on 16 cores, and took 2 million JSON records a second, for 20 s after 25. Each record was answered once. Scores were not checked, but their means agree to 0.2%.

| | p50, ms | p99 | p99.9 | the engine's cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 148, 141, 145 | 224, 212, 216 | 253, 287, 243 | 6.8, 6.6, 6.9 |
| 371adcd1 | 139, 138, 130 | 217, 202, 193 | 275, 218, 211 | 5.6, 5.6, 5.3 |

The engine takes 18% less CPU time by the medians, and 19% by the means. **The gate of a fifth is missed,** and that of p99 holds.

## Faults with pairs, at 371adcd1

Both drivers are from outside this repository, and only the new commit ran. The host kept back under 23 s in each run.

**A crowd** of 24 one-lane workers took a million synthetic records a second for 180 s. Three stalled for 550 ms every 2 s, then one died every 7 s, and then three froze for 3 s every 8 s, never a whole pair.
In the one run, none of 1,800 batches was late and every digest was right. To the rows, p50, p99, p99.9 and the worst were 87, 145, 197 and 285 ms.

**From Kafka to Kafka,** 8 workers with `--twin on` and three of Takt's brokers took 500,000 records a second for 180 s. All 85.5 million were answered rightly in runs 1 and 2, and none was late in the calm minute.

| Run | A worker is killed | One freezes for 15 s | A broker is killed | p50, p99, p99.9 and worst, ms |
| --- | --- | --- | --- | --- |
| 1 | nothing late | nothing late | caught up in 2.3 s | 135, 715, 1,814, 2,208 |
| 2 | nothing late | a row of 404 ms as it woke | 2.5 s | 131, 795, 1,887, 2,261 |

A third run has no verdict. Our time on the machine ended after 245 s of it, and the others had taken 301 and 283. So the gate of three runs in three is not shown.
