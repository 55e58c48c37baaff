# Figures of earlier commits

[Performance](../../docs/performance.md) has today's figures. These are older, and most were not measured again. Each names its commit where that is known.
Unless a section says otherwise, the job is `fraud` with 20 million cards, on 16 vCPUs of an AMD EPYC with Java 25. *Checked* means that every digest equals the plain loop's.

## Other engines

On the same cores. The other engines' jobs are not in this repository.

| Measured | Takt | Other | Commit |
| --- | --- | --- | --- |
| `LENGTH=80 benchmarks/figure unpaced`, million events a second, three runs in turn | 24.9, 26.4, 25.0 | Flink 2.3: 8.2, 9.2, 8.5 | 52f0b2d |
| the refit, ms an iteration after the first 300 | 3.4, 3.4, 3.7 | Spark 4.3: 78, in one run; a plain loop: 2.1 | aeac654 |

That is 2.96 times Flink, which **misses the goal of 3,** and over 20 times Spark. Flink has 4 processes, heap state, the parallel collector,
a hand-written serializer and Takt's checkpoint interval of 10 s. It takes records in arrival order and makes no rows or digests.
Spark runs on its own generator's records.

## Other loads

One run each. Latency runs until the reader sees the commit. The runs at 52f0b2d are checked.

| `benchmarks/figure` | Setting | Measured | p50 | p99 | Worst | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| `fast`, with `RATE=16000000` | 16 million a second, 4 workers, one copy, `discard` | 180 s | 150 ms | 225 ms | 546 ms | 52f0b2d |
| `short-batches` | 1 million a second, `--batch 10ms`, one copy | 180 s | 14 ms | 25 ms | 142 ms | 52f0b2d |
| `uneven` | 4 million a second with hot keys, idle partitions and a burst of 8 million | 190 s | 111 ms | 216 ms | 442 ms | 52f0b2d |
| `big-state` | 4 million a second, 200 million cards, 4 workers, one copy; 19 GiB of state in 26 GiB resident | 30 s | 114 ms | 191 ms | 250 ms | 3de0333 |

With 40% of the events on [one merchant](../../docs/hot-keys.md), `unpaced` keeps 89 to 92% of its rate (2f7e0917; three checked runs of 6 to 10 s, 10 million cards).
A card's state takes 104 bytes. [Operations](../../docs/operations.md) says how to size a worker.

`benchmarks/jobs NAME` runs unpaced on 4 workers, with three copies and stored output. One unchecked run each at 3de0333, measured for 3 to 8 s:

| Name | What | Million records a second |
| --- | --- | --- |
| `strings` | two shuffles by text, state of varying size, text in the output | 6.0 |
| `ten-stages` | nine shuffles, each with state | 6.7 |
| `csv`, `json` | the fraud job over files in the page cache, with flat ASCII records | 16.1, 16.3 |

## Starts, upgrades and crowds

At 30680b6d on Java 17, with all defaults. Three runs each, side by side on cores of their own. All but `many-jobs` are checked.

| Benchmark | Measured | Result |
| --- | --- | --- |
| 48 workers on 8 cores: `takt bench --workers 48 --rate 400000 --cards 1000000 --seconds 25` | first output after the submit | 7.9, 7.9, 7.7 s |
| | late batches from the first on; the worst row | 0, 3, 0; 349, 449, 317 ms |
| | p99 from second 15 on | 135, 132, 132 ms |
| two upgrades at 200,000 a second, on 8 cores: `benchmarks/upgrade 4 200000` | late batches; the worst row | none; 244, 238, 212 ms |
| | the `upgrade` command | 5.6 to 6.0 s |
| 102 followers of 4 workers on 4 cores, with TLS: `OTHERS=100 benchmarks/followers 4 100000` | p99 to the first follower's rows | 139, 136, 145 ms |
| | close to commit, p50 and p99 | 11 ms; 25, 23, 35 ms |
| 100 jobs of 1,000 a second, one submitted every 0.3 s, on 4 workers and 4 cores: `benchmarks/many-jobs 100 300 25` | the worst delay of a commit | 10.6, 17.0, 10.8 s |
| | p99 from 20 s after the last submit | 205, 598, 400 ms |

An upgrade that [changes the state](../../docs/writing-jobs.md) stops the job for 0.9 to 1.3 s in that benchmark.

## Recovery

Without twins, on a busy machine. Ten checked faults of each kind: the kills at d47942f, and the others at 165d8b7 on Java 17.

    takt bench --workers 8 --rate 4000000 --cards 20000000 --warm-up 20 --times 10 --fault KIND

| Fault | Catch-up, median | Worst | Worst latency | Goal for the worst |
| --- | --- | --- | --- | --- |
| `kill-worker --place-in-group 40` | 1.3 s | 1.9 s | 1.5 s | 2 s |
| `freeze-worker` | 2.5 s | 3.2 s | 2.5 s | 3 s, **missed** twice |
| a worker cut off for 8 s, with TLS: `benchmarks/cut-off` | 2.4 s | 5.6 s | 2.4 s | 3 s, **missed** twice |
| `kill-coordinator` | no late batch | | 265 ms | 400 ms |
| `freeze-coordinator` | no late batch | 3.8 s | 415 ms | 400 ms, **missed** by one batch |
| `kill-metastore` | 0.6 s | 0.7 s | 0.8 s | 3 s |

## Scheduling

`takt bench --scheduling --workers N`, on 8 cores at 34a161b, with empty, dependent iterations of two shuffles. *Stand-ins* (`--stand-ins`)
talk to the real coordinator and do no work. Each cell has the groups 1, 10, 50 and automatic, as the median of two or three runs.

| Workers | A batch, ms | Coordinator CPU a batch, ms | Its messages a batch |
| --- | --- | --- | --- |
| 4 | 10.1, 0.58, 0.59, 0.61 | 1.03, 0.040, 0.016, 0.011 | 5.1, 0.29, 0.10, 0.005 |
| 16 | 11.0, 5.3, 4.2, 3.8 | 0.94, 0.23, 0.28, 0.098 | 17, 1.9, 0.48, 0.15 |
| 64 | 152, 104, 43, 30 | 18, 6.7, 1.6, 0.89 | 83, 21, 6.5, 3.7 |
| 600 stand-ins | | 16.3, 4.8, 3.1, **2.7** | 621, 77, 28, 28 |
| 1,000 stand-ins | | 24, 5.0, 2.9, 2.7 | 1,015, 118, 33, 32 |

![Coordinator CPU for a batch](../decisions/scheduling.svg)

The goal at 600 workers is 2 ms, and is **missed**.

## Many machines

The main job on 600 VMs of one core and 4 GiB: 600 partitions, 200 million cards and 2 million merchants, with TLS, Java 25 and all
defaults, so 597 workers compute as [twins](../../docs/architecture.md). The network is tunnelled, with a round trip of about 2 ms, and the tunnels
use the same core. Latency runs until a reader with 8 cores has decoded the rows. Every card is new in the first 50 s. Each figure is from
one run, and every digest equals the plain loop's.

    takt bench --cluster keys --profile PROFILE --record run.json
    takt bench --check run.json

**Such machines differ from one lease to the next, so compare only within a table.** At 4 million events a second, in a new cluster's first job:

| Machines | Seconds | p50 | p99 | p99.9 | Late batches | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| 600 of one core | 0 to 180 | 141 ms | **384 ms** | 560 ms | 28 | cf15969c |
| | 50 to 230 | 125 ms | **255 ms** | 325 ms | 1 | |
| 75 of two cores with 600 workers; 75 compute | 0 to 230 | 134 ms | 2,233 ms | 2,667 ms | 159 | cf15969c |
| | 50 to 230 | 125 ms | 294 ms | 1,077 ms | 10 | |

The first output came 9.0 and 6.9 s after the submit. The 75 machines caught up 1.3 s after one was killed, and 7.2 s after one froze.
On an earlier lease of 600, 7330a43 had a p99 of 219 ms from the first batch, and 1,000 workers on 500 of those had 265 ms.

At 8 million a second with 5% on one merchant, on the first table's 600. The time runs from the fault to the last late batch:

| | twins, 0c50824d | `--twin off`, cf15969c | 0dc1a56, to the commit only |
| --- | --- | --- | --- |
| a worker is killed | none late; another time, 92 late within 27 s | 9 s | 3.1 s |
| a worker freezes | 7 late, by up to 509 ms; 6.2 s while a slow worker was leaving the other twin | 9.7 s | 4.9 s |
| a worker stutters | none late | | |
| ten freeze at once | 8.3 s | 10.1 s | 5.5 s |
| 16 and then 20 million a second | | falls behind | p99 about 400 ms |

- **The goals of 160 ms, and of no late batch through a fault, are missed.** A new twin needs 3 to 15 s, and a fault in that time is not hidden.
- **A backlog clears more slowly than at 0dc1a56.** With a fault every 13 s, cf15969c fell a minute behind. [The journal](../decisions/twins.md#the-second-run-on-600-machines)
  has the likely causes. The last change against them has not been measured on many machines.
- Half of 7 million a second on one merchant, and then on another, made 9 batches late, by up to 516 ms.
- The refit's 2,000 iterations take 32 s from the submit, at 10.7 ms each. That misses the 30 s.

### 484 and 248 machines

Each row is one run with TLS, and all defaults unless it says otherwise. The goals were for 600 workers. [Where the time goes](where-the-time-goes.md) has the runs on 600 that followed.

[The synthetic log](hundreds-of-machines.md) with 200 million cards, on 484 workers of one core, at c5e451cf. Eight readers shared the rows, and every digest was right.

| Load | Result | Goal |
| --- | --- | --- |
| 4 million a second | p50 200 and p99 447 ms over 180 s; p99 1,549 ms in the 50 s before | 200 and 300 ms, with 400 as the promise: **missed** |
| 8 million with 5% on one merchant, and a fault every 13 s | Four single faults made nothing late. After ten frozen workers the backlog was gone in about 10 s, but rows were late again until 31 s. | 5 s, with 10 as the promise: **missed** |
| 8 to 40 million, with `--spread all --twin off` | p99 634 ms at 8 million, and seconds at 16. It did about 35 million while it was 13 to 17 s behind. | 40 million under 400 ms: **missed** |

At 35 million the median worker was 59% idle. Every batch waits for the slowest, and hosts kept back up to a third or half of a worker's time.

[Twins and pairs](pairs-on-248-machines.md) on 248 workers of one core, at 1.65 million a second, which is each worker's load on 600. Every digest was right.

| | Twins, at 3d1ec743 | Hedged pairs, at 03d9843d with a small change that was taken back |
| --- | --- | --- |
| The first minute | 409 of 600 batches late, at worst 4.5 s: **missed** | 149, at worst 2.3 s: **missed** |
| The next 10 s | p99 452 ms: **missed** | p99 297 ms |
| Ten workers stall for 350 ms, every 2 s | 77 of 320 late | none late |
| Ten freeze, and then ten die | 122 of 600 late, at worst 3.4 s | 108, at worst 0.9 s |

At 4 million a second those 248 were late for most of the first minute. With the defaults their p99 was then 631 and 950 ms in two runs, and the job did not keep its twin. 0.5.0 had 558 ms there, also with no twin.

### A hundred machines

100 workers of the same kind, with 33 million cards. Kafka jobs have JSON, `key=txn_id`, 3 fsyncing brokers and 2 loads of 8 cores. One short, checked run each; hosts kept back a few percent of the median worker's time, and up to 39% of one's.
[The journal](hundred-machines.md) has the profiles.

| Job | Measured | Result | Commit |
| --- | --- | --- | --- |
| Synthetic, all defaults: 670,000 a second, then 1.33 million with 5% on one merchant | p99 to the rows, outside faults | 225 ms | 2cf79194 |
| | a worker loses power or freezes | no late batch | |
| | ten freeze at once | caught up in 3.1 s | |
| Synthetic, `--spread all --twin off`: 0.67, 2 and 5 million a second | p99 to the commit, over 70 s | 441 ms | 8e0924e3 |
| Kafka to Kafka, all defaults: 670,000 a second, 8 partitions in and 4 out, as a cluster's third job | p50 and p99, over the first 60 s | 231 and **401 ms** | d480c7c9 |
| The same with `--spread all --twin off`, as its first job | p50 and p99, seconds 30 to 60; the worst of the start | 295 and **768 ms**; 1.6 s | d480c7c9 |
| That at a million, with 48 in and 24 out, as its second | the same | 342 and **1,444 ms**; 2.1 s | d480c7c9 |
| Kafka to Kafka, all defaults, 250,000 a second | every node loses power | nothing lost; caught up in about 80 s | 8e0924e3 |

**From Kafka to Kafka, the 400 ms are missed.**

## Iterations

`benchmarks/iterations NAME`, on 4 workers at aeac654. One run each; `faults` and `beside` had 14 vCPUs of a busy machine.

| Name | What | Result |
| --- | --- | --- |
| `empty` | two shuffles, three jobs in a row on a new cluster | 1.5, 0.77, 0.40 ms an iteration; the first **misses** the goal of 1 ms |
| `large` | a refit of 100 million records, unchecked | 110 ms an iteration; a plain loop on a busy machine takes 385, so the goal of 5 times is **missed** |
| `faults` | a worker, or the leading coordinator, is killed at iteration 1,900 | a pause of 2.2 s, or of 43 ms at most; the same models |
| `beside`, with `LENGTH=45` | refits back to back beside the fraud job at 1 million events a second | fraud p99 164 ms; 5.5 to 7.5 ms an iteration |

## From Kafka to Kafka

The fraud job, JSON in and out, `key=txn_id`, TLS, our brokers' defaults and `--twin off`. Latency runs from when a record is due until a consumer has
its answer, and is timed by `takt load --part` on 4 machines. There were 8 workers, 8 brokers, and 24 partitions in and 24 out. Each had a virtual
machine of 8 AMD EPYC cores and 32 GiB, with Java 25. The network was tunnelled, with a round trip of 3 ms or more, and such machines differ in speed by up
to a factor of 2. Each row is one run at 4 million events a second, timed from 10 s after all cards were loaded.

| cards | timed | p50 | p99 | p99.9 | worst | answers | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 million | 180 s | 257 ms | 408 ms | 696 ms | 819 ms | all 810 million right | d5577792 |
| 20 million | 180 s | 233 ms | 672 ms | 844 ms | 1,273 ms | all 810 million right | dc4575fd |
| 200 million | 180 s | | 4,510 ms | | | not checked | 7cb272f0 |

So this cluster keeps up, but **does not hold p99 under 400 ms** for three minutes. The first 25 s of a new cluster had answers of up to 2.5 s. When a broker was killed
half a minute into another run, answers took up to 4.5 s, and still 3.2 s when that run ended 18 s later. With `--twin auto` the job began on half of the workers, and fell 16 s behind.
[The journal](kafka-at-full-rate.md) says where the time goes.

At d480c7c9, with 48 partitions in, 200 million cards and the full rate from the first second, [two runs fell over a minute behind](hundred-machines.md#the-fourth-question). Hosts kept back a third of two brokers' time.

- **Use few partitions.** An append cost these brokers about 2 ms of CPU, whatever its size. With 64 partitions in and out, p99 was 1.5 s.
- **A round of replication must be well under the batch interval,** or the sink catches up slowly. It adds one round to a record's way, and one more
  for each further megabyte of compressed rows that a batch has for a partition. A round took 35 to 65 ms there.
- Give each broker a disk of its own, and have producers compress and linger. Each broker wrote about 60 MB a second.

On one machine of 32 AMD EPYC cores, the engine had 4 workers on 16 of them, and three stock brokers kept their logs in memory. There were 16 partitions
in and out, and no keys or TLS. Each figure is one run. The first two rows were timed for 15 s after 30 s of warm-up, and the others for 8 to 10 s after 22 s.
Every record was answered once.

| engine | events a second | p50, ms | p99, ms | commit |
| --- | --- | --- | --- | --- |
| Takt | 1 million | 112, 121, 113 | 170, 183, 170 | c95bf96e |
| Takt | 2 million | 152, 161, 153 | 221, 246, 220 | c95bf96e |
| with `--batch 20ms` | 1 million | 45 | 64 | bdfaed89 |
| with `--batch 10ms` | 1 million | 37 | 57 | bdfaed89 |
| Flink 2.3, with 4 writers and a checkpoint every 50 ms | 1 million | 111 | 170 | |

With the default interval of 100 ms, **p99 at 1 million is not under 150 ms**. A batch reaches the consumer about 62 ms after its close, so choose a shorter interval if you need less.

With `--twin on`, 8 workers, our brokers and 200,000 events a second on that machine, a publisher was frozen and then another killed. The worst answer took 312 ms.

## Calls for decisions

These are single runs at 20,000 calls a second, on 32 AMD EPYC cores with one disk and Java 25. They had 4 workers, 3 brokers, 2 gateways, batches of 10 ms and no TLS, and were timed after 50 s. Times are p99 in ms, for each 10 s. All answers were right.

| records a second through Kafka | folders | calm | a killed worker | a killed gateway, the leader | that gateway's return | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | in memory | 90, 88, 88 | | | | 0 |
| 100,000 | fsynced | 80, 93, 104, 96 | 755 | 276 | 1,579 | 0 |
| 1 million | fsynced | 256, 263, 377, 483 | 1,809 | over 1% refused; others took up to 7,954 | 1,809 | 17,760 |

So **p99 is not under 100 ms beside a million records a second on one shared disk.** Another run of that, on a quieter host, had about 190. A new cluster's calls take seconds for its first 10 s under such a load.

## State on disk

`benchmarks/large-state` keeps 1,600 random bytes for each card on four workers with two copies. It sends 20,000 records a second under Zipf 0.6, each of which reads its whole history.
Latency runs until another process has the row. Files are dropped from the page cache five times a second, though the VM's host may still cache them. Each column is one run, on Java 17 and one virtual disk.

| | `CORES=1 HEAP=250m FILL_RATE=45000 STEADY=90 AFTER=25`, 1.8 million cards | `STEADY=60 AFTER=40`, 7.2 million cards |
| --- | --- | --- |
| commit; machine | 6afdd37e; 4 cores of a shared Xeon | 1f1a1f41; 32 cores of an AMD EPYC |
| state | 2.9 GB | 11.5 GB |
| a worker's resident memory | 415 MiB | 907 MiB |
| state over all of that memory | 1.7 | 3.0 |
| p50, p99 and worst | 91, 170 and 292 ms | 115, 338 and 467 ms |
| catch-up after a kill | 3.0 s | none: the job waited for room on the disk |
| most on disk | 24 GB | 73 GB, before [a fix](../decisions/checkpoint-budget.md#a-growing-state) |

## The warm-up

24 workers pinned to one core each on a 32-core AMD EPYC, Java 25, TLS, twins, a million events a second after a preload at half
that, every digest checked. The job is submitted about 4 s after the workers are up. Three runs each, in turn:

    LENGTH=10 benchmarks/first-job 24 1000000 0

| | late batches of 200 | worst delay, ms | first output after the submit, s | after the nodes' start, s |
| --- | --- | --- | --- | --- |
| without any warm-up | 69, 58, 54 | 2,525, 2,280, 2,155 | 3.2, 3.2, 2.9 | 12.5, 9.1, 8.5 |
| with it | 14, 0, 0 | 772, 251, 287 | 17.9, 17.4, 17.7 | 25.1, 24.3, 24.3 |

The host kept back much of the CPU in the first run of each row. Once the rehearsal is over, the first output comes about 6.5 s
after the submit (two workers, 200,000 a second).

From Kafka to Kafka on the same machine, with the full load from the moment that the submit returns:

    LENGTH=12 benchmarks/first-kafka-job 16 670000 8 4 --spread all --twin off

The submit took 30 and 31 s in two runs. Answers were late for the first 2.1 and 2.2 s, and took 874 and 756 ms at worst. Without the rehearsals they stayed 8 s behind.

## Several sources

`benchmarks/sources files` runs `PaymentsJob` in turn on four folders and on one into which they are merged, and checks that the rows are equal.
These are the times from the first cut to the last commit in the last three of four runs. The whole cluster, with 3 workers, had 3 AMD EPYC
cores of a busy machine, so the spread is wider than any difference.

| payments | four sources | one merged source |
| --- | --- | --- |
| 1,000 | 0.28 to 0.38 s | 0.26 to 0.35 s |
| 2,000,000 | 5.8 to 11.2 s | 7.3 to 10.8 s |

## A model of trees

| with 100 trees of depth 6, on 3 workers that share 3 cores with all other nodes | |
| --- | --- |
| flat out, on the synthetic log, with `--sink discard` | 515,000 to 635,000 records a second |
| margins that differ from XGBoost 1.7.4's, of 280,975 | 0 |
| setting that file of 279 kB, at 10,000 records a second | 1.4 s; the worst batch took 51 ms from close to commit |
| setting one of 64 MiB | 6.6 and 8.6 s; the switch's batch took 16 and 65 ms, and the worst, while three workers parsed it, 560 and 669 ms |

## Decoders

| one thread decodes | Avro | Protobuf | JSON |
| --- | --- | --- | --- |
| five fields, with a decimal and a time | 0.13 µs | 0.8 µs | 1.0 µs |
| the same with 10 kB of text that the job does not read | 0.25 µs | 2.0 µs | 9.8 µs |

These are medians of three rounds that decode one record again and again, on Java 17 and one core of a shared x86-64 machine.

## The page as it was for 0.4.0 and 0.5.0

These are of ded1228e unless a row names another commit, beside 0.3.0. [How the runs went](one-machine-figures.md) and [what the next fixes cost](R4-costs.md) are told apart.
All nodes shared one virtual machine of 32 AMD EPYC vCPUs, on Java 25 and without TLS. Each number is one run.

### The built-in jobs

On 16 cores, with the synthetic log and 20 million cards, in turn with the release. The first of three runs is of ded1228e, and all others are of 74a2b946, on a second such machine.

| `benchmarks/figure` | Measured | ded1228e | 0.3.0 | Goal |
| --- | --- | --- | --- | --- |
| `steady`: 4 million events a second, 8 workers, all defaults | p50, p99, p99.9 and worst to the rows, over 180 s | 107, 179, 237, 284 ms | 106, 185, 246, 293 ms | p99 under 400 ms |
| | the same in the first minute | 109, 344, 493, 524 ms | 108, 314, 478, 521 ms | |
| | first output after the submit | 8.0 s | 8.0 s | |
| `unpaced`, with `LENGTH=70`: 4 workers, one copy, no rows kept | million events a second, over about 25 s | 23.0, 23.1, 22.3 | 20.9, 27.3, 25.5 | no slower: **missed** |
| | the median over Flink 2.3's, of 7.7, 8.0 and 9.4 | 2.9 | 3.2 | 3.5: **missed** |
| `takt bench --workers 4 --job refit`: a million records | ms an iteration, over the last 1,700 of 2,000 | 2.07, 2.18, 2.01 | 3.27, 3.21, 3.19 | no slower |

Flink ran in turn on the same cores, with 4 processes, heap state, a hand-written serializer and the same checkpoint interval of 10 s. It takes records in arrival order, and makes no rows or digests. Its job is not in this repository.

A job's later stages now [start cold](../../docs/warm-up.md), which makes [0.5 to 0.9 s more of its first minute late](R4-costs.md).

**The misses.** The median rate is a tenth below the release's, though within its range. The cause is not known.
An event takes 640 ns of the workers' CPU time, and 3.5 times Flink allows 520. A plain loop with no shuffle, undo or digest takes about 140. Fetching state is 16% of the profile, and writing it with its undo copy and digest 23%.
The two shuffles are 27% with their sockets, the source 13% and the job's steps 11%.

Since then, [three runs in turn with 0.5.0](../decisions/record-cost.md#a-fourth-time) gave 24.7 to 27.4 million against its 22.4 to 26.4, or about 570 ns an event. From Kafka to Kafka at 2 million a second,
the engine took 5.5 and 5.8 cores against 6.4 and 6.6, with a p99 of 200 and 211 ms against 204 and 223. The goals of a fifth are **missed** in both.

### Jobs as users write them

Each job has a stage by card, one by merchant and a row for each record. They ran unpaced on 2 workers of 2 lanes, four clusters side by side, for 10 s after 20 s.
Answers were not checked. These jobs are not in this repository, but `benchmarks/operators` times [each operator alone](operators.md).

| Workers' CPU time a record, µs | ded1228e | 0.3.0 | Goal |
| --- | --- | --- | --- |
| 100,000 cards, each with a list of 50 that every record reads | 2.3 | 23.3 | 1.5: **missed** |
| the same with text ids, decimals and a window | 7.7 | 36.2 | 3: **missed** |
| 2 million cards and a sliding window | 1.7 | 2.5 | 1: **missed** |
| 2 million cards and a timer for each record | 1.9 | 2.3 | 1: **missed** |

**The misses.** The job without any of these takes about 0.5 µs, and a bare loop over such lists as much again. The profiles are from a busier machine.

- Fetching a list is 13% of its job's profile, changing it 10%, and the user's function with its loop 27%.
- With text and decimals, the loop alone is 30%, since each element becomes new objects. [An earlier commit](../decisions/elements-together.md#beside-flink) was level with Flink's heap state, where the goal is twice its rate, and four to six times as fast as its RocksDB.
- Each timer and each pane is a hash entry with an undo copy. Timers are 41% of their job's profile, and the window's owner 36% of its own.

### State beyond memory

`STEADY=90 AFTER=30 benchmarks/large-state 5000000` keeps 8 GB on four workers that stay under 880 MiB each. Each of 20,000 records a second reads a whole history.
Files are dropped from the page cache five times a second, though the host may still cache them. 0.3.0 fails beyond its heap.

| | ded1228e | Goal |
| --- | --- | --- |
| state over the workers' memory | 2.2 times | 8 times: **not run,** since it needs about 300 GB of disk |
| p50, p99, p99.9 and worst, over 90 s | 91, 149, 1,693, 1,784 ms | p99 under 400 ms |
| catch-up after a worker is killed | 2.6 s | 10 s |

### Kafka, crowds and faults

Kafka jobs have JSON in and out, keyed rows and three of Takt's brokers, which sync to the one disk. A *crowd* is 64 workers of one lane, each a host of its own; with Kafka it has 28 cores, and 48 partitions in and 24 out.
These scripts are not in this repository, and 0.3.0's figures are from an earlier day.

| Load | Measured | ded1228e | 0.3.0 | Goal |
| --- | --- | --- | --- | --- |
| a crowd, Kafka, 500,000 a second | p99 over 40 s | 453 ms | 63 s | 400 ms: **missed** |
| the same at 300,000, with `--spread all --twin off` | p99 over 40 s | 47 s | | 400 ms: **missed** |
| a crowd on 16 cores, synthetic: a surge from 1 to 12 million for 20 s, while workers freeze | behind at worst | 8.6 s | 36 s | 10 s |
| 8 workers with `--twin on`, Kafka, 500,000 a second | a worker is killed; one freezes | nothing late | | 10 s |
| | a broker is killed | late for 3.5 s | 28 s | 5 s |

**The misses.** By default 8 of the crowd compute, and use under 5 cores. That run was not profiled. With such partitions on one disk, [three rounds of replication](broker-rounds.md) in series take about 150 ms at the median, on top of the wait for the batch to close.
With `--spread all`, [64 JVMs compile the same code](../decisions/need-and-room.md), and take 23 cores where the records need one.

### Calls and restores

These were last measured on earlier commits, and a restore of 20 GB not at all. 0.3.0 has neither feature.
The calls had their keys in memory. With the keys on disk, only 1,000 a second were timed: p99 was 72 to 117 ms in three runs, against 66 to 87 on 0.4.0.

| Command | Measured | Result | Goal |
| --- | --- | --- | --- |
| `benchmarks/decide`: 20,000 calls a second, 10 ms batches | p99 beside 100,000 records a second | 80 to 104 ms | |
| | beside a million | 190 to 483 ms | 100 ms: **missed** |
| `benchmarks/restore` | from the command until the sink has caught up, with 2 and 4 GB | 18 and 25 s | 60 s for 2 GB |
