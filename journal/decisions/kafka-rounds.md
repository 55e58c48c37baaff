# The rounds from a Kafka record to its commit

## The problem

On [a hundred machines](../measurements/hundred-machines.md), batches of a quiet topic were committed 125 to 160 ms after their close, busy ones after 150 to 260, and synthetic ones after 55. Nothing said where that went.

So receipts now carry when the last worker passed each `Milestone`, and the metrics show that. A manifest's `Holdup` names only the longest step, and workers' own medians would hide that each batch waits for another of them.

`benchmarks/kafka-milestones`: 3 workers of 2 cores, 8 partitions that the brokers stamp, and 3 brokers that fsync to one disk, on 32 AMD EPYC cores and Java 25. Median ms after the close, one run each, every answer right.
"Before" is 735d127b.

| batch | records a second | | begun | read | computed | stored | confirmed | reported |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 ms | none | before | 75 | 76 | 82 | 82 | 82 | 84 |
| | | after | 12 | 13 | 19 | 19 | 29 | 31 |
| | 50 | before | 66 | 67 | 72 | 75 | 75 | 75 |
| | | after | 13 | 13 | 19 | 22 | 27 | 28 |
| | 200,000 | before | 25 | 28 | 37 | 42 | 43 | 44 |
| | | after | 25 | 27 | 36 | 39 | 41 | 41 |

A quiet batch waited 50 ms for the grace, about 7 for the leader to say where its log ends, and 10 to 18 for its seal, and only then ran. A busy one already ran beside its seal if a later record came within 50 ms.
With all nodes on 4 crowded cores, at 20,000 a second, it often did not: batches began after 113 ms, and now after 59.

## What changed, and what each part gains

The milestones tell the parts apart; they were not built one without the other.

| part | gain |
| --- | --- |
| Where brokers stamp, the grace is 5 ms, and 15 for a busy partition (`Grace`). | 45 ms of a quiet batch, and up to 135 after a burst |
| A reader binds itself to its own seal, and runs the batch at once (`OwnSeal`). | The shorter of the seal's round and the batch's own time: 7 to 9 ms here. More workers should hide all of the round. |
| Up to 32 batches run ahead of their seals, and one append serves them. | Nothing with 100 ms batches. Shorter ones no longer wait for the seal of the one before. |
| Records are [decoded as they arrive](#decoding-ahead). | 1 ms here, and 7 ms with 250,000 a second in one partition |

**The grace.** A broker stamps a record under the log's lock and then appends it. So the grace need cover only that moment, and the difference between its clock and the cluster's. Neither has a bound, so it doubles with each batch that gets a late record,
goes to 50 ms at a transaction's marker, and halves each minute. It is not free: in the run above one record of the first thousand was late, probably in a broker's first, cold append, and none of the next 4 million. A late record is in the next batch for every job.

| instead | why not |
| --- | --- |
| Keep 50 ms | It is most of a quiet batch's time, and half of a gateway's 100 ms. |
| Ask with `DescribeProducers`, which should wait for the log's lock | It could prove that no append is under way, but its answer grows with a day's producers, and the clocks remain. Not tried. |
| Learn the broker's clock from its timestamps | An idle partition has none, and a held fetch blurs the others. |
| 5 ms for busy partitions too | They are the ones with an append under way. The last record's replication takes most of the 15 ms anyway. |

**The seal stays.** A later record proves a cut only for a reader that has seen it. One that closed the batch by its clock a moment sooner, before a slow append, has made another, and a backfill must know which counts. The arguments in
[the first entry](kafka-cuts.md#fewer-appends) hold with the brokers' timestamps too. Stored seals mean what they did, so there is no new format or `Semantics`, and every early cut is still compared with the stored one before it commits.

One append may replace an unsent one only if it makes the same cuts. It does not if a late record or a marker has come after a batch that the clock closed. Then the earlier seal is stored first.

**Rivals.** A twin or a second job may store its seal first, and a different cut costs an attempt. My first rule let rivals run ahead whenever all of a batch's records had come in time. `RunningAheadTest` found the hole at once:
a record is appended between the two readers' looks, and the later one's seal lands first. So beside a rival, a batch that the clock closes runs ahead only in a partition that has been silent for 2 s. One with a trickle waits for its seal, and a busy one
gets 50 ms of grace (`Rivals`). A reader knows of rivals from their seals, and presumes one for its first second.

## On a hundred machines

2cf79194, which had all but the early decoding, with 3 brokers of 8 cores. One run each; medians of 10 s under load:

| job | begun | confirmed, after stored | committed | late records |
| --- | --- | --- | --- | --- |
| synthetic | 1 to 3 | 0 | 33 to 68 | |
| 8 partitions, 670,000 a second, twins, warm brokers | 35 to 79; idle 14 | 0 to 10 | 82 to 145 | 0 |
| the same without twins, on new brokers | 35 to 162 | 0 to 65 | 140 to 445 | 2,865 |
| 48 partitions, a million a second; a broker's host kept back 30% | 124 to 482 | 8 to 129 | 302 to 676 | 21,226 |

**A busy batch is not within 20 ms of a synthetic one.** It begins when the slowest partition's last record is on three disks and has been fetched. All late records came at the start of a load, when a quiet partition, with its 5 ms, got its first large appends. The grace then grew.

By the code, each reading lane asks each of its leaders for two or three fetches a batch, one more for each 48 KiB, and about one end of a log. Each worker appends once to each of its logs of cuts, and then fetches the others' entries. Only the append is synced.
With 48 readers on 3 brokers, 16 appends reach each log at the same moment, and each holds one of the broker's 8 request threads while it waits for the fsyncs before it.

To check that, 48 producers appended together every 80 ms, and one more wrote to another topic 2 ms later. Median ms in three turns, with all on 4 crowded cores and one disk; that other append takes 3 to 4 alone:

| request threads | logs | the last of the 48 | the other append |
| --- | --- | --- | --- |
| 8 | 3 | 36, 25, 20 | 16, 11, 9 |
| 8 | 12 | 34, 33, 21 | 20, 20, 13 |
| **32** | **3** | 30, 22, 21 | 6, 5, 5 |
| 32 | 12 | 37, 25, 27 | 19, 14, 17 |

So Takt's brokers have 32 threads. I had expected more logs to help, and here they do not; [on more cores they do](../measurements/broker-rounds.md#logs-of-cuts). What would cut the fsyncs is one writer for all workers: receipts could carry the seals to the committer. That puts the round back in series, and was not built.

## Decoding ahead

The fetching thread hands slices of 512 records to a pool with a thread for each core, which decodes and digests them (`EarlyDecoding`). The lane never waits, and judges every failure itself, so no answer depends on who was first.
It is for JSON and CSV. A user's decoder may change its bytes or reuse its value, and Avro's and Protobuf's store rulings on schemas. A job that reads whole messages also decodes on its lane.

One worker, its broker and the load on 4 cores of a crowded machine, Java 25, 250,000 records a second in one partition, no sink. One run each; threads' CPU in ns a record:

| | from begun to read | lanes | pool | fetching | backfill, millions a second |
| --- | --- | --- | --- | --- | --- |
| on the lane | 10 ms | 1,117 | | 514 | 1.68, 1.80, 1.75 |
| values ahead | 4 ms | 932 | 396 | 556 | 1.80, 1.97, 1.86 |
| **values and digests ahead** | 3 ms | 804 | 401 | 512 | 1.73, 1.84, 1.95 |

The second was being profiled. Its lane still hashed each record's bytes, which were cold by then. The third takes about 90 ns a record more than the first in all, since values now outlive their cache lines.
A backfill gains little there, probably since those 4 cores are full; more were not tried.

Sharing one partition among several one-core workers was not built. By these figures such a worker fetches and decodes about a million records a second, and `cap_bytes` ends a partition at 0.45 million with 100 ms batches.
Each would have to fetch all of the partition, or be sent its part in one more hop.

## The reader's CPU

It is not lower. In a loop, on the same machine, unpacking takes 160 ns a record with lz4, 227 with zstd and 86 uncompressed, and keeping, cutting and sealing take 45 more. The floor for checksum and lz4 is [95](json-path.md).
In a worker the same thread takes 510. Half of its Java samples are unpacking, mostly the copy into new memory, and a fifth are Kafka's network client. Keeping no bytes of a decoded record would end that copy, but a reject and a retry need them.

## Short batches, and high rates

**10 ms batches were not timed on a quiet machine.** With all nodes on 4 full cores, an idle job's began after 128 ms before, and now after 31 and 38. But the seals then took 60 to 90 ms, so they were reported after 140 before, and 98 and 135 now.
At 50 records a second nothing was gained: 175 before, and 161 and 190 now. 8 of a thousand records were late before, and 10 and 17 now.

On 32 cores, with stock brokers in memory, producers' timestamps, 16 partitions in and 8 out, and without the digests ahead; one run each:

| batch | records a second | begun | read | committed, p50 and p99 | answered, p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 2 million | 11 | 14 | 44, 57 | 147, 225 |
| 100 ms | 3 million | 26 to 40 | 30 to 44 | 90, 208 | 788, 1,445; the producers' own p99 was 1,117 |
| 10 ms | 2 million | 46 to 58 | 54 to 63 | 170, 323 | the sink fell 18 s behind |

The host kept back much of the CPU in the last run, and in both of the old code, so they compare badly. With 10 ms batches the old code committed after 61 and 185 ms, and its sink fell 13 s behind. [A quieter run](../measurements/broker-rounds.md#short-batches-are-no-regression) showed no loss.

## Checked with faults

Two jobs with 20 ms batches read six partitions at 2 to 20,000 records a second, with all nodes on 4 starved cores. A broker was frozen for 4 s, and a worker killed. 327 of 726,040 records were late, all before the faults. No early cut was wrong, and both jobs and a later backfill had the same rows.
The first job's twin was given up after 8 s for lack of room, so twins were hardly tried here. A run with 100 ms batches and 216,040 records ended likewise, with 56 late.

## E3 and C13

Neither falls out of this. A range stores no seal, so it cannot bind a later job, and a quiet topic with producers' timestamps still has only two clocks. No class of the source became needless, since the waits for producers still serve such topics.
