# Measuring on one machine

[Performance](../../docs/performance.md) holds only the latest figure of each kind. This file has how they were taken, and [another](earlier-figures.md) has what they replaced.

## The comparison of 74a2b946 with 721f7938

One fresh VM, like those of the next section, ran these rows in order. Its vCPUs waited under 5 s for the host in each. Every digest was right.

| Commit | `unpaced`, million a second | its workers' ns an event | the refit, ms | Flink, million a second |
| --- | --- | --- | --- | --- |
| 74a2b946 | 23.1 | 637 | 2.18 | 8.0 |
| 721f7938 | 27.3 | 531 | 3.21 | |
| 74a2b946 | 22.3 | 633 | 2.01 | 9.4 |
| 721f7938 | 25.5 | 556 | 3.19 | |

**The unpaced job has probably become slower,** by 13 and 15% in these pairs. From the one pair of the next section, which went the other way, we had concluded that nothing was lost.
Neither a bisection nor a profile of the release was made. [Writing state](#the-built-in-jobs-profile) is the first place to look. `steady`, which ran once each afterwards, shows no loss: its workers took 4.27 cores against 4.43.

## The comparison of ded1228e with 721f7938

Two fresh VMs, each with 32 vCPUs of an AMD EPYC of family 25, ran these in order.

| Run | Seconds | vCPUs waited for the host, s | Outcome |
| --- | --- | --- | --- |
| the crowd through Kafka | 168 | 75 | p50 223, p99 453 and at worst 670 ms; late from second 72 to 88 |
| that at 300,000 with `--spread all --twin off` | 185 | 71 | p50 33 s and p99 47 s |
| faults through Kafka, with twins | 285 | 3 | p50 145 ms. One stall of 3.5 s, by up to 3.2 s, and one of 0.8 s |
| the surge | 204 | 66 | 305 batches late, and none of the last 200 |
| stock brokers in memory, 2 million a second | 91 | 423 | p99 17 s; the producers' own acknowledgements took 8.9 s |
| `unpaced` and the refit | 115 | 1 | 23.0 million a second, with a profiler on for 8 s; 2.07 ms |
| the same at 721f7938 | 112 | 6 | 20.9 million; 3.27 ms |
| Flink | 43 | 0 | 7.7 million |
| users' jobs, and then at 721f7938 | 41, 40 | 1, 0 | on the page |
| 8 GB of state | 195 | 1 | on the page; it took up to 46 GB of the disk's 79 |

- The script of the faults reported a catch-up of 2.1 s for the broker. It guesses when the load began, and the stall started 4.4 s before the kill by that guess. We count the whole stall as the broker's.
- The large state's p99.9 of 1.7 s probably belongs to the kill, since the batch that closed just before it counts as steady. No other 10 s had a row over 183 ms.

### The built-in job's profile

Percent of all the workers' samples:

| | 16 cores, 20 million cards, family 25 | 5 busy cores, 2 million cards, family 26 |
| --- | --- | --- |
| writing state, with its undo copy and digest | 22.9 | 7.0 |
| fetching state | 15.9 | 14.2 |
| the source and its decoder | 13.1 | 10.6 |
| routing and packing | 11.1 | 9.3 |
| the job's steps with their codecs | 10.7 | 19.2 |
| unpacking and sorting | 10.0 | 7.5 |
| sockets and the protocol | 6.1 | 7.4 |
| rows | 2.8 | 5.6 |
| compilers | 3.1 | 14.9 |
| checkpoints, block writers, the collector and the rest | 4.4 | 4.3 |

Writing state stands out. At the smaller run's share the job would come close to 3.5 times Flink. We suspect the undo log, whose pages have left the cache when they are used again, or entries that a smaller cache loses between their fetch and their write.

Touching each line of an undo page before its reuse did not help. In `LaneBenchmark 16 512 3000000 800000 40`, the cards' stage took 208 to 402 ns with it and 190 to 375 without, in six runs each, side by side.
But that was on the busy machine of family 26, where the share is small anyway. The change was not kept, and the cause is open.

## The comparison of 99bcee9b with 0dc1a56

The plan was three runs of each commit in turn, each with `unpaced`, the refit and `steady`, and with Flink after the release's runs.
We guessed 145 s for a run and allowed 200. A quiet run took 180 s without Flink: `unpaced` took 76 to 82 s, of which 14 were measured.

| Run | Commit | vCPUs waited for the host | Outcome |
| --- | --- | --- | --- |
| 1 | 0dc1a56, with Flink | 302 s | cut off at 200 s |
| 2 | 99bcee9b | 68 s | cut off at 200 s |
| 3 | 0dc1a56, with Flink | 17 s | cut off at 200 s |
| 4 | 99bcee9b | 8.7 s | finished |
| 5 | 0dc1a56 | 8.4 s | finished |
| 6 | 99bcee9b | | left out for lack of time |

The figures were printed last, so the first three runs left none, and Flink has no new figure. The two that finished had the quietest
host, which flatters both. Print each figure as it comes, and time one whole run first.

Over 30 s of `steady`, p99 to the rows was 183 ms at 99bcee9b, or 421 ms with the start, and 302 ms at 0dc1a56.

Unexplained so far: at 99bcee9b the workers' peak memory is a quarter higher, and `steady` stored 10.0 GiB against 7.5. Its first 20 s
had seven late batches, although the first output came 5 s later than the release's.

## Earlier figures and what they taught

- `steady` over 180 s, to the commit, gave p99 224, 267 and 433 ms at bce0ac7, the last while the host kept back 105 s of CPU time. We suspected
  the full checkpoints, whose three copies share one disk with the output ([starved machines](starved-machines.md#on-one-machine)).
  The 30 s run does not show that this is cured.
- At 18 million a second, one move of key groups made 9 batches late in 25 s, with a p99 of 531 ms. No rate between 16 and 18 million was tried.
- From a cold start, `REPLICAS=1 benchmarks/jobs fraud` did 24.3, 24.4 and 21.8 million a second at 52f0b2d, and 14.0, 16.7 and 14.3 at
  `first-working`. The sink `discard` saves 4 to 5%, since it digests rows without packing them.
- With 40% of the events on one merchant, 0dc1a56 kept 75, 87 and 75% of its rate, and 2f7e0917 90, 89 and 92%.
- A hundred jobs are late until 15 to 25 s after the last submit, since the compilers take a third of the cores.
- In the recovery runs, a worker's return made batches late after five of ten kills, by up to 783 ms, and after four of ten cuts, once by 2.9 s
  for a reason that we did not find. Moves have [waited for room](../decisions/recovery.md#when-a-move-is-worth-its-pause) since.
- The refit took 4.2, 3.6 and 4.0 ms at fdd3627. Spinning between hand-offs brought 3.4, 3.4 and 3.7, and keeps 12 cores busy instead of 8.
  On a busy machine it took 3.7 to 8.8 ms.

The page at 99bcee9b has the remaining figures of that time.
