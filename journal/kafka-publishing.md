# Publishing to Kafka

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
