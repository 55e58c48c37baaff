# Measuring on one machine

[Performance](../docs/performance.md) holds only the latest figure of each kind. This file has how they were taken, and what they replaced.

## The comparison of 99bcee9b with 0dc1a56

The plan was three runs of each commit in turn, each with `unpaced`, the refit and `steady`, and with Flink after the release's runs.
We guessed 145 s for a run and allowed 200. A quiet run took 180 s without Flink: `unpaced` took 76 to 82 s, of which 14 were measured.

| Run | Commit | vCPUs waited for the host | Outcome |
| --- | --- | --- | --- |
| 1 | 0dc1a56, with Flink | 302 s | cut off at 200 s |
| 2 | 99bcee9b | 68 s | cut off at 200 s |
| 3 | 0dc1a56, with Flink | 17 s | cut off at 200 s |
| 4 | 99bcee9b | 8.7 s | on the page |
| 5 | 0dc1a56 | 8.4 s | on the page |
| 6 | 99bcee9b | | left out for lack of time |

The figures were printed last, so the first three runs left none, and Flink has no new figure. The two that finished had the quietest
host, which flatters both. Print each figure as it comes, and time one whole run first.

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
  for a reason that we did not find. Moves have [waited for room](recovery.md#when-a-move-is-worth-its-pause) since.
- The refit took 4.2, 3.6 and 4.0 ms at fdd3627. Spinning between hand-offs brought 3.4, 3.4 and 3.7, and keeps 12 cores busy instead of 8.
  On a busy machine it took 3.7 to 8.8 ms.

The page at 99bcee9b has the remaining figures of that time.
