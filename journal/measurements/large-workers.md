# What bounds a large worker from Kafka to Kafka

## The problem

[Eight workers of 8 cores failed](hundred-machines.md#the-fourth-question) at 4 million records a second, and a regression was not ruled out. One cause was [the quota](../bugs/N810-new-job-muted-producers.md).
We guessed that another was a single thread of the worker. That was wrong.

## One and two workers

`benchmarks/large-workers` on 32 quiet AMD EPYC cores, with Java 25, TLS, keyed rows, and brokers' logs in memory. Each worker had 8 cores, 6 partitions in, 3 out and 25 million cards.
One run a row, with 14 s at each rate. The cells have the median commit in ms after the close, and then the workers' CPU in µs a record.

| workers | | 1 million a second | 2 million | 3 million | late records |
| --- | --- | --- | --- | --- | --- |
| 1 | 721f7938 | 70; 3.3 | 165; 3.1 | 249; 2.5 | 30,952 |
| | 3c89803b | 47; 2.7 | 88; 2.2 | 101; 2.0 | 0 |
| 2, defaults | 721f7938 | 55; 4.2 | 90; 3.4 | 268; 3.5 | 7 million |
| | 3c89803b | 47; 3.7 | 68; 2.6 | 103; 2.6 | 0 |
| 2, `--twin off --spread all` | 721f7938, on a busy host | 124; 7.3 | 315; 3.9 | 404; 3.4 | 26 million |
| | 3c89803b | 49; 4.0 | 72; 2.8 | 84; 2.5 | 0 |

**So there is no regression.** One worker published 3 million a second, after a median of 285 ms. We tried no higher rate, since one `takt load --listen` reads at most 1.8 million.
It fell over 20 s behind, and our time limit ended it, so **no answer of these runs was checked**.

At 3 million, no thread of that worker took over 27% of a core. By kind, in ns a record:

| lanes | splitting and encoding | fetching | decoding | compiler | loop | all else |
| --- | --- | --- | --- | --- | --- | --- |
| 640 | 510 | 320 | 250 | 60 | 40 | 140 |

That misses the goal of 1.2 µs, whose floor is 0.7. A profile at a lower rate is flat: its largest items are lz4 and zstd, with 4% each. We did not lower it.
A worker writes 15 to 59 MB a second, so the 8 GB in 3 minutes that filled the small disks were no fault.

## From the commit to the sink

The milestones now go on: `learnt`, `encoded`, `released` and `published`. On eight large workers at 4 million, a batch was computed after 91 ms, and passed those after 122, 153, 161 and 240.

**We first took that to mean that nothing is encoded ahead of the commit.** By the code it is, but a gatherer split all its blocks on one thread, which took longer than the commit.
Now its threads each take a range of the rows. The first range that outgrows its room ends the instalment, so no message changes.
One worker at 1.5 million a second into 6 partitions, three runs in turn with only this change; medians in ms, and answers again not checked:

| | from computed to encoded | published |
| --- | --- | --- |
| one thread, 10dac9eb | 50, 46, 52 | 141, 124, 138 |
| **all threads, 0cf10a62** | 38, 37, 33 | 122, 116, 107 |

A gatherer for every worker would have done as much on few workers, for more messages. It was not built.

**The brokers' round of 70 to 100 ms is not shorter,** and leaves a sink with 100 ms batches little for catching up. We guessed that a partition's batch took two writes. But a row has 25 bytes, so it takes 420 kB of the 1 MB that one holds.

## The collector's pauses

Large workers paused for 30 to 83 ms every few seconds. The collector's log showed mostly system time, and only while growing state was moved to memory that nothing had [touched](../decisions/worker-memory.md).
A worker that rehearses at its start now first touches that part of its heap (`HeapToucher`). One worker of 4 cores on a crowded machine, in about a minute at 500,000 records a second:

| | pauses in all | over 40 ms | their system time |
| --- | --- | --- | --- |
| before, two runs | 1,417 and 1,341 ms | 16 and 12 | 2.3 and 1.6 s |
| after, one run | 620 ms | 3 | 0.1 s |

The last run also had the gatherer's threads. It costs memory: such a worker of 8 cores has about 3 GB more resident before it has any state.
`-XX:+AlwaysPreTouch` was not tried, since it would delay each restart, and touch each later growth within a pause.

## Late records

We could not repeat the 270,000. None was late in any run of this code here, nor in three on the large workers. By the code there are two ways, and we do not know which it was:

- Muted producers leave a partition quiet, and its grace is then 5 ms. A broker's clock that is further behind makes whole requests late.
- A leader that is silent for 2.5 s but keeps its place, as with a stalled disk, is passed over for another copy. What it had stamped and not yet replicated is then late.

A late record is in a later batch than in a calm run, so its answer can differ from that run's. It is still answered once, and the stored cuts give every replay and every other job the same batch.

## Remedies in a backlog

**Neither is changed.** A worker that is left out as slow was seen once more, among four of one core, and cost a rebuild of 5 s. `LoadExcuse` looks only at the lanes, which are a third of a Kafka job's CPU.

For a stalled disk we tried waiting 7.5 s in place of 2.5, wherever `FailureDetector.canWaitFor` holds. In the simulator, an overloaded job then kept a worker whose disk hung for 5 s, and still lost one that hung for good.
A job that kept up lost it as soon as before. [N691's](../bugs/N691-slow-disks.md) expected failure passed too, to the job's end, and so did 400 seeds.
But the other case of `SlowDisksTest` gets its move from that very eviction, and a kill and restart in its place caused none. We left the change out until that test has a replacement as strict.
