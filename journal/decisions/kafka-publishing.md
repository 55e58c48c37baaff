# Publishing to Kafka

This is the design of 0dc1a56, with transactions. [Conditional appends](kafka-appends.md) have replaced it.

## Exactly once

A publisher claims a shard with `initTransactions`, reads the shard's progress, and commits rows and progress together.
Three choices came out of thinking through what can go wrong:

- **A stale publisher that claims last** is let through. It writes the same committed rows from the same progress, so it
  repeats nothing, and the rightful one claims again at its next error. Each claim first asks the metastore whether the
  attempt is current, so the two cannot take turns for ever.
- **Progress is read up to a record of the publisher's own.** A deposed partition leader can report an old end offset,
  which would hide the last commit and repeat its rows, but it cannot acknowledge a write. This costs one transaction a
  claim. Consumer group offsets were the alternative, but they expire.
- **No error is recovered from in place.** The producer is thrown away and the shard claimed anew, which covers expired
  transactions and commits of unknown outcome alike. 32,867 commits took one producer through its epoch's rollover
  without a loss or a repeat.

The design had no shard commit a batch before all had committed the one before. That means one transaction a batch, and
no catching up once a commit takes as long as a batch. A transaction now takes all batches that are at hand, for up to
250 ms, and the rule holds between transactions.

## One shard or four

Runs of `benchmarks/kafka` at c908250, alone on 32 cores, one each, 25 to 45 s timed:

| events/s | shards | p50 | p99 | close to commit, p50 |
| --- | --- | --- | --- | --- |
| 500,000 | 1 | 400 ms | 1,698 ms | 143 ms |
| 500,000 | 4 | 316 ms | 449 ms | 132 ms |
| 750,000 | 1 | 5,202 ms | 6,378 ms | 125 ms |
| 1,000,000 | 4 | 565 ms | 1,198 ms | 223 ms |

Four are faster. One is the default all the same: it gives a topic of one partition, which any consumer reads in strict
batch order without knowing about markers. Two more runs, with faults, were cut off by a time limit that we set too low.

## The disk

We guessed that encoding would be the limit. It is for one shard, but the time from close to commit shows that input was
slow to become readable at all. The disk took 250 MB/s and 6,000 flushes a second. With the cluster on a RAM disk, at
150,000 a second on a shared machine (load average 32), that time was 27 ms, and p99 was 237 ms.

dd15f13 changed four things at once: zstd for lz4, one request in flight, larger batches, and a sparser index, since every
append also syncs two index files (a model of that took 0.8 ms with clean indexes, and 1.0 to 1.3 ms with dirty ones).
The same run then stored 4,470 MiB instead of 7,288. **Its effect on latency is not known**: the only machine to be had
afterwards was at load average 55, where p99 was 1,874 ms. Measure it on an idle machine first.

Not tried: fewer replica fetchers, fewer input partitions, and encoding ahead of the send on other threads.

On a quiet machine afterwards, four shards at 500,000 a second had a p99 of 264 ms, against 449 before (one run each, on
different machines of the same kind). The batch was committed 48 ms after its close at the median; about 80 ms more went
to publishing and the consumer.

## A faster single shard

With one shard, the publisher's thread spent 58% of its time in Kafka's producer, which frames and compresses on the
caller's thread, 17% encoding and 18% waiting for commits. A bare producer took this much CPU for 50,000 decisions, as
the medians of two runs on a shared machine:

| compression | ms | bytes a row |
| --- | --- | --- |
| zstd 1 | 56, 40 | 11 |
| zstd -1 | 47, 37 | 13 |
| lz4 | 27, 27 | 20 |
| none | 31, 27 | 96 |

9056204 takes lz4, and calls the producer on a second thread. More shards by default were not built, since a topic of one
partition is what gives a plain consumer strict batch order.

| one shard, on a shared machine with load averages of 40 to 50 | before | after |
| --- | --- | --- |
| an unpaced job of 10 million rows, on 8 cores and a RAM disk; three in a row on a new cluster | 27.0, 19.0, 18.0 s | 25.2, 15.8, 14.4 s |
| `benchmarks/kafka 250000 20` on 16 cores, p50 and p99, one run; the later build also has a faster JSON decoder and lanes | 551, 1,069 ms | 388, 785 ms |

**Whether one shard now keeps 400 ms at 500,000 a second is not known.** Those 16 cores could not carry that rate: before
the change, p99 was 40 s, and 34 s on a RAM disk under a profiler, with the job's own commits a second late.

## Why a small load can be slow

The outside check saw a p99 of 483 ms on virtual machines at 3,000 records a second. We delayed every sync of a local
cluster on a RAM disk, at that rate, with one run of 20 s each, in a new cluster's first minute on a shared machine:

| delay | p50 | p99 | close to commit, p50 |
| --- | --- | --- | --- |
| none | 154 ms | 385 ms | 42 ms |
| none, again | 280 ms | 540 ms | 64 ms |
| 2 ms | 646 ms | 883 ms | 127 ms |
| 5 ms | 1,187 ms | 1,595 ms | 174 ms |

A trace of the system calls shows why. Each append is five syncs: the log, and two for each index. The leader makes them
and then the followers. A transaction is five such rounds in a row (add a partition, write, prepare, mark, complete), and
more for three partitions on different brokers. Once that takes longer than a batch, rows also wait for the transaction
before. So cold brokers on busy cores, or a slow disk, are each enough for 483 ms; which it was there is not known. The
delay overstates a real disk, where syncing an unchanged index took 0.08 ms and the log 0.27 ms.

| a bare producer with 2 ms a sync, until a consumer sees it, p50 | |
| --- | --- |
| one partition | 148 ms |
| three, on three brokers | 212 ms |
| three, on one broker | 226 ms |
| three on three brokers, with `transaction.version=1`, which adds them at once | 148 ms |

The last was not taken, since it [lets a repeated commit through](libraries.md).

## The miss on virtual machines

The outside check later saw 718 ms. We ran its recorder, with its usual load, on six virtual machines of 2 AMD EPYC cores,
with TLS: three brokers, two for all of Takt's nodes, and one for the clients. Under load a round trip took 3 ms or more, an
fsync 1 to 1.5 ms, and one round of replication 12 to 19 ms. There were three causes.

- **Nagle's algorithm.** A trace showed librdkafka making two TLS writes for each record. All but the first waited for the
  broker's delayed acknowledgement. We had put those 120 ms down to the producer's one request in flight, and to syncs.
- **Rounds in a row.** Under `transaction.version=2` each broker adds its partitions to a transaction by itself, and the
  coordinator takes them one at a time. With four partitions that is up to eight rounds, longer than a batch, so rows queued.
- **Five syncs an append,** four of them for unchanged indexes.

One run each, on one set of machines, as p50 and p99 in ms for seconds 75 to 90 of the job:

| build | due until acknowledged, one in flight | due until the consumer has the row |
| --- | --- | --- |
| 16769ce | 178, 251 | 358, 582 |
| prompt acknowledgements, and one sync | 51, 135 | 366, 568 |
| also one leader for the sink's partitions, and two ids in turn | 41, 93 | 199, 289 |

We guessed that the second row would be enough. But a producer that is answered sooner sends more and smaller requests, and
publishing got slower by what the input gained. The changes within a row were not timed apart.

Then settings, on another set of machines, for seconds 45 to 60. The publisher landed on either worker, and hosts kept back
up to a third of a broker's time in the first three rows, so only large differences mean anything:

| brokers | a transaction's adding and writing, p50 | end to end |
| --- | --- | --- |
| 4 fetchers | 62 | 389, 609 |
| only the quick compiler | 74 | 366, 560 |
| 1 fetcher | 62 | 335, 442 |
| 4 fetchers; from here on the coordinator, which shared a worker's cores, had only the quick compiler | 47 | 266, 357 |
| 1 fetcher, 1 network thread, 4 request threads | 45 | 267, 428 |
| **12 fetchers** | 37 | 236, 345; again 246, 459 |
| 12, and a low priority for the compilers | | 262, 475 |
| the same, for the workers too | | 266, 439 |

Three longer runs on those machines followed, as p50 and p99. The recorder's readers of the store ran at a low priority.

| build | second 15 to about 220 | from second 60 |
| --- | --- | --- |
| 02e3589 | 218, **401** | 208, 308 |
| 16769ce | 356, **689** | 335, 540 |
| 02e3589 | 221, **575** | 211, 307 |

**The first 45 s still miss.** On those cores the job took 5 s or more to publish anything, then had a backlog, and every JVM
was still compiling. We aimed at 300 ms from the start, and found no flag that got there. The first run went on through two
power losses on all brokers, and the judge found promises 1 to 4 kept. It also killed one of the two workers. The publisher
was back in 3.4 s, but neither job committed until that worker returned, so the catch-up of 21 s says nothing of a larger cluster.

`benchmarks/kafka 500000 30 4`, once each on an otherwise idle machine, gave 171 and 336 ms at 4835246, and then 200 and 418 ms
at 16769ce. Why both are slower than the 264 ms of 8d53d89, on another machine of the same kind, is not known.

| not built | why |
| --- | --- |
| No fsync for the sink's topics | After a power loss the rows, their markers and the progress would each end somewhere else, and consumers' offsets would lie beyond the end. It would save about 3 ms of a round of 12. |
| Adding the partitions before the batch commits | Kafka's producer adds a partition only with a record. Going behind its back would mix two versions of the protocol. |
| Writing the next transaction while the last commits | `ShardWriter.commit` promises that all is stored when it returns. |
| No transactions: go on from each partition's end | Kafka fences only transactional writers. |

Two ids are safe because a claim takes them in a fixed order, and then commits through the first. Whoever passes that test
later has taken both ids later.
