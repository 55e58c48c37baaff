# What the fixes after c9991584 cost

Old and new ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, over loopback and on Java 17. The manual's figures are of Java 25. Latencies are p50, p99, p99.9 and the worst, in ms.

## Warm-ups with true calls only (A1, H6)

New is 2942dee2, which has ten other commits too. The fraud job ran 4 million events a second on 8 workers and 16 cores, and every digest was right.

    LENGTH=15 benchmarks/figure steady --warm-up 50 --record a.json
    LENGTH=25 benchmarks/figure steady --warm-up 5 --fault kill-worker --record b.json

| run | first minute | its late batches | the next 15 s | first output, s | second command: late batches in 15 s | worst at the kill | worst at the return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 126, 848, 983, 1,037 | 28 | 129, 269, 323, 338 | 8.9 | 11 | 1,779 | 375 |
| old | 113, 374, 564, 615 | 6 | 114, 206, 260, 275 | 8.1 | 5 | 1,137 | 335 |
| old | 115, 418, 548, 595 | 8 | 115, 206, 269, 284 | 8.4 | 10 | 1,654 | 339 |
| new | 117, 586, 818, 890 | 20 | 112, 180, 216, 224 | 8.8 | 13 | 1,400 | 555 |
| new | 111, 470, 813, 877 | 15 | 109, 200, 254, 263 | 8.7 | 15 | 1,725 | 353 |
| new | 118, 480, 834, 885 | 17 | 114, 241, 285, 293 | 8.8 | 18 | 1,667 | 346 |

A job's start has 0.5 to 0.9 s more of late input, and its first output comes 0.4 s later. We had feared several seconds. Nothing shows later on, or at a kill. One of three returns was late, and none before.
Upgrades, one-core workers and rehearsed Kafka jobs were not measured, and should cost more.

## All fixes together

These ran on Java 25, and every answer was right. Each new median lies within the old range, but for the refit's load. Old runs vary by a fifth, so a small loss could hide.

| load | measured | c9991584 | new | commit |
| --- | --- | --- | --- | --- |
| `LENGTH=70 benchmarks/figure unpaced` | million events a second | 22.4, 27.1, 25.2 | 24.6, 25.3, 22.6 | feeb1872 |
| `takt bench --workers 4 --job refit`, 16 cores | ms an iteration | 2.29, 2.04, 1.89 | 1.93, 2.30, 2.03 | feeb1872 |
| | its load, s | 2.44, 2.40, 2.24 | 2.44, 2.49, 2.53 | feeb1872 |
| Kafka to Kafka, 500,000 a second, 8 workers, no fault; 65 s after 30 | p50 | 139, 128, 128 | 129, 132, 127 | 51be8ae8 |
| | p99 | 211, 188, 189 | 189, 197, 187 | 51be8ae8 |
| | worst | 282, 233, 270 | 232, 323, 223 | 51be8ae8 |

Calls for decisions, whose keys are now on disk, were not timed. Nor was the catch-up from Kafka to Kafka.

## With proof of a batch's end, and semantics V5

These also ran on Java 25, in turn, and every check passed. Each new median lies within the old range, but for those of calls.

| load | measured | c9991584 | new | commit |
| --- | --- | --- | --- | --- |
| `LENGTH=70 benchmarks/figure unpaced` | million events a second | 22.2, 24.0, 28.6, 25.8 | 23.1, 25.0, 27.5, 22.0 | 75219992 |
| Kafka to Kafka, 500,000 a second, 8 workers, one killed; 55 s after 30, with the fault | p50 | 144, 136, 137 | 133, 139, 140 | 82525266 |
| | p99 | 997, 1,498, 1,145 | 1,106, 1,578, 1,110 | 82525266 |
| | worst | 1,362, 1,883, 1,600 | 1,553, 1,787, 1,537 | 82525266 |
| | catch-up, s | 1.8, 2.4, 1.9 | 1.9, 2.7, 2.0 | 82525266 |
| calls for decisions, 1,000 a second | p50 | 49, 45, 49 | 53, 51, 48 | 31d52a09 |
| | p99 | 87, 66, 72 | 105, 117, 72 | 31d52a09 |

The host was busy in the runs on Kafka. The decoders' fixes came later, and are not in those figures.
The calls had 32 s of warm-up in place of 50, and all stalls came before 50 s. So whether they stay slower is not known. Their answers were checked for their records and repeats, and not for their values.

## At 9c87c5fd

These ran in turn on Java 25, and every check passed. In the third new run, the host kept much CPU time back.

| load | measured | c9991584 | new |
| --- | --- | --- | --- |
| `LENGTH=40 benchmarks/figure unpaced` | million events a second | 22.2, 23.0, 24.5 | 26.5, 29.5, 21.4 |
| `benchmarks/decide 1000 0 20` | p50 | 42, 37, 42 | 40, 40, 74 |
| | p99 | 67, 56, 77 | 65, 64, 119 |
