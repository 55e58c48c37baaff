# Publishing without transactions

## The problem

On unchanged Kafka 4.4.0, with topics that Takt accepted, the [transactions](kafka-publishing.md) of 0dc1a56 lost about 2,000 rows
in one test and repeated as many in another. Both times the brokers of the sink's partition died during a transaction, and its marker
was dropped. Publishing also hung when `__transaction_state` lost its end. Our patch for the marker helped only on our own brokers.

## The options

| option | outcome |
| --- | --- |
| Transactions, verified and repaired | [A prototype](#against-verified-transactions) was exact too, at about half the rate and with a slower recovery. It needs rights over the cluster. |
| Appends, with a row's offset as its index | Not built. One record from anyone else makes a successor skip a row in silence, and 0dc1a56 let jobs share a topic. |
| **Appends, with the sequence as the index** | Built. The position is read from the job's last record batch below the high watermark. That costs a fetch after each failure, and Read on the topic. |

The faults that broke transactions, at 20,000 records a second, each checked by a live consumer and by a new one:

| fault, on stock 4.4.0 | rows | missing | twice |
| --- | --- | --- | --- |
| the sink's brokers die for 25 s, and then the publisher dies in a write | 1,439,000 | 0 | 0 |
| they die in a write | 962,000 | 0 | 0 |
| all brokers die, three times | 2,439,000 | 0 | 0 |

The first and the last were written to strike as a commit is prepared. There is no such moment now, so they struck at no chosen one.
Stock 2.8.2 and 3.9.1, with ACLs and keys, stayed exact through a dead broker, a frozen publisher and the loss of all brokers at once.

## Against verified transactions

The prototype is in "Hold the sink against transactions that are verified and repaired", as `benchmarks/rivals`. It commits a batch in one transaction, and
goes on once each partition's stable offset has passed the rows. After any failure it fences, aborts by hand what is still open, and reads from the partitions
which batches they show. If its epochs keep being refused, it takes a new transactional id. Its opponent is the shipped sink, driven through `Logs`.

Each publisher had one thread, made the same rows of 103 bytes with lz4, and finished a batch before the next. Neither wrote `_batches` or ran in a cluster. The
brokers were stock 4.4.0, with an fsync for each append. Everything shared three AMD EPYC cores, Java 17, and one virtual disk on which other work ran too.

Under a fault, both published 300,000 rows at 20,000 a second, at the same time and to the same three of six brokers. Each blow was aimed at the
transaction. In all 18 results, a live consumer and a new one found no row missing and none twice. The times are seconds from the brokers' start until the
last row, with about 100 batches still to write:

| fault | appends | transactions | what the transactions needed |
| --- | --- | --- | --- |
| The sink's brokers die for 25 s as a commit is prepared, and then the publisher dies in a write. | 10, 17, 12 | 20, 29, 21 | an abort by hand, each time |
| They die for 25 s within a transaction. | 9, 12, 9 | 16, 19, 15 | an abort by hand, twice |
| All brokers die, and `__transaction_state` loses its last 40 batches. | 30, 24, 20 | 42, 33, 27 | a new id each time, and an abort by hand twice |

For speed, they took turns on three brokers and 8 partitions, three times after a warm-up. Latency runs from when a batch is due until a consumer has it whole:

| | appends | transactions |
| --- | --- | --- |
| highest rate in batches of 400,000, million rows a second | 1.77, 1.62, 1.77 | 0.91, 0.90, 1.02 |
| the publisher's CPU for those 18 million rows, s | 10.6, 11.9, 12.5 | 21.5, 22.9, 21.4 |
| 500,000 a second in batches of 100 ms, p50 and p99 in ms | 49, 87; 55, 116; 64, 153 | fell behind, by 7 to 10 s after 15 s |
| 50,000 a second, likewise | 49, 91; 52, 113; 42, 93 | fell behind, by 6 s after 12 s |

A verified transaction took about 150 ms here however small it was, and an append under 50. That fits the rounds of replication that each needs, but was not
profiled; a quicker disk would let transactions keep up. They could also share a commit among batches, or overlap under two ids as 0dc1a56 did, but then batches no longer
show in order across partitions.

We had guessed that verifying means reading every partition back. One request for the stable offsets is enough, and reading is needed only after a failure. What
decides against transactions is the speed, the right to abort by hand, and the new id: nothing is sure to fence a stalled publisher that still has the old one.
That last case was not run.

## A row's index

- **Sorted by content, not by block.** Taking blocks in the manifest's order is cheaper, but then the index depends on how output is
  stored, and a key's rows would come in the order of lanes. In one profile, sorting took a fifth of the publishing threads' time.
- **Every publisher decodes all rows.** Keys need an exchange otherwise. It also tells each publisher the others' counts, so it knows whom to wait
  for, and any of them can count backward to refill a lost end. The price grows with their number, hence at most 16.
- **Strict order across partitions.** Transactions let several batches share a commit, and Kafka then showed them partition by partition.
  Now a batch waits for all before it, so short batches over many partitions fall behind once a round takes longer than the interval.
  Small batches without keys stay in one partition, where they can share a write.
- **A batch beyond the publisher's memory is read in passes,** each of which keeps the lowest rows. That is quadratic, and was not timed.

## Brokers that take any sequence

A broker that has lost a partition, or has forgotten the producer, takes any sequence. At first the sink found that out from the offset of
a write that had already landed, and failed the job.

| option | verdict |
| --- | --- |
| Repair afterwards, with a new producer id | The rows that landed first stay out of order, and stale publishers know the old id. |
| Require the topic's bound on timestamps | It covers only forgetting, and would refuse every topic that a user has made with Kafka's defaults. |
| **Write only over the connection that confirmed the end** | A loss restarts the broker, and a long stall lets it close the idle connection. Either way the publisher looks first. It costs nothing in steady state. |

The last still needs the expiry to outlast the idle limit, so a submit that cannot see both is refused. After a total loss the partition starts
at offset 0 with a later index, since expired rows are left out. So a count no longer follows from offsets, and `TipSearch` takes the one nearest
to what it knew. Beyond 2^30 kept rows in one partition that can be ambiguous for a publisher that starts during the refill, and it then waits.

## Speed

`benchmarks/publish` times the sink alone, from a batch's commit until a consumer has its marker. With several shards, 0dc1a56 lists a batch
one transaction after its rows, so those rows of the tables overstate what a consumer of rows waited.

The first version, b59a4aa, compressed each write just before sending it. On 32 AMD EPYC cores with Java 17, 4 workers and 3 brokers on
one disk, three runs of 15 s each in turn gave these p99s in ms:

| rows a second | partitions | transactions, 0dc1a56 | appends, b59a4aa |
| --- | --- | --- | --- |
| 10,000 | 1 | 59, 44, 51 | 43, 32, 44 |
| 1 million | 8 | 360, 230, 260 | 73, 79, 99 |
| 1 million | 1 | 6,906, 139, 123 | 1,436, 188, 1,295 |
| 4 million | 8 | 19,445, 2,663, 5,828 | 4,664, 4,935, 6,507 |
| 4 million, with keys | 8 | | 10,865, 9,251, 12,248 |

So it lost on one partition, and neither design kept up with 4 million. We had guessed that compressing was too cheap to matter. But it ran
between a partition's writes, and on one thread for all of a worker's partitions. Since 92c5d71 the encoding threads compress a batch while
earlier ones are written, and a write only fills in the header.

The next three runs had a RAM disk, so the two tables cannot be compared, and only 5 s were timed. As p50 and p99 in ms:

| rows a second | partitions | transactions, 0dc1a56 | appends, 707ae4d |
| --- | --- | --- | --- |
| 1 million | 1 | 121, 232; 110, 135; 105, 124 | 105, 141; 111, 145; 118, 171 |
| 2 million, a new cluster's first job | 8 | 1,038, 2,036; 207, 282; 207, 527 | 83, 114; 75, 102; 82, 112 |
| 4 million | 8 | 4,761, 5,113; 659, 968; 1,738, 2,085 | 149, 190; 148, 191; 153, 215 |

One partition is no faster than before. The job with keys at 4 million came last, and each run's limit of 90 s cut it off, so **whether
it keeps up is not known**. Nor is the new code's speed on a real disk.

## What we got wrong

- We first spread the rest of a half-published batch like any other. With one old shard ahead of another, a partition then got
  batch 206 after 207. A test on a real upgrade found it.
- The simulator found three stalls: a publisher cut off from the metastore, a dead link between the only two workers of an attempt,
  and an iterative job that was stopped while it loaded. 0dc1a56 had the last one too.
- A publisher that could not reach the brokers was to be left out at once. With the brokers down, that would have removed one worker
  after another. It now asks another worker first. Cut off alone on a real cluster, it held publishing up once, for 6.4 s.

At first, rows were encoded only after their commit. [They now are encoded ahead of it](encoding-ahead.md).
