# What a round of replication costs the brokers

## The problem

On [a hundred machines](hundred-machines.md#the-third-question), with 48 partitions in and 24 out at a million records a second, a strict sink stayed 13 s behind. The brokers' system time was twice their user time.

`benchmarks/broker-rounds` makes that job's requests with plain clients, so that no worker's compiler hides the brokers. 8 producers feed the input, 48 append a cut every 100 ms, 24 append 125 kB of rows, and consumers read all three.
Nothing is compressed, and its readers of cuts fetch more often than workers do. The figures here are from 32 AMD EPYC cores, Java 25, and one virtual disk for all 3 brokers, with ext4 and no journal. Each is one run, with 8 s timed.

## The floor

Input and rows are 30 MB a second each, so three copies are 180. A round needs four syncs in series: the leader's log and [ledger](../decisions/kafka-brokers.md), and then a follower's. An idle cut takes about 12 ms for them.
A fetch at a log's end needs a handful of reads.

## Indexes

Median and p95 in ms, and then what all three brokers did each second. Each row adds to the one above.

| | input, until read | last cut | sink's round | MB written | read calls | system, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| before | 41, 90 | 110, 144 | 62, 100 | 1,069 | 794,000 | 511 |
| no sync of an open segment's indexes | 31, 71 | 99, 124 | 45, 79 | 311 | 1,027,000 | 450 |
| **and an entry every 4 KiB** | 33, 72 | 92, 114 | 34, 46 | 304 | 82,000 | 401 |

A second run of the first row, on a busier host, had 72, 171 and 73 ms, and 1,035 MB.

**Syncing the indexes wrote 70% of all bytes.** An append that added 20 bytes to them synced each of the two twice, so the sink's round had 12 syncs in series. That cost about 500 kB an entry, probably because the kernel keeps
a mapped file in large folios and writes a whole one back. And it bought nothing: every start deletes the indexes that no seal covers, and an open segment has no seal. The patch that synced an index only if it had changed
is now a smaller one, which syncs only a full index. A compaction's result is still synced before it replaces anything.

**The wide interval made each fetch scan.** It was 128 KiB so that few appends paid for those syncs. But Kafka finds an offset by reading each batch's head from the last entry on, and 128 KiB hold a thousand cuts or markers.
Our first idea, a still wider interval, was the wrong way round.

Only the topics that Takt creates on its own brokers get 4 KiB. As the brokers' default it would also apply when an old segment is indexed anew, and one of over 170 MB, from a user's `segment.bytes`, could overflow its index of 512 KiB.
Topics that exist already keep 128 KiB, unless an operator sets their `index.interval.bytes`.

## The ledger

Against the last row above:

| | input | last cut | sink's round | verdict |
| --- | --- | --- | --- | --- |
| never synced | 21, 41 | 43, 58 | 24, 42 | Only a bound: after a loss of power, damage could pass for a torn write. |
| appends share one sync of it | 37, 106 | 89, 123 | 57, 89 | No gain. An append waits for the sync under way, and then for its own. |
| that, and 61 fetchers in place of 12 | 29, 51 | 84, 100 | 45, 76 | Within the noise, so left out. |

So the ledger is half of a small append's time. We guessed that slots on one page wait for each other. A file for each slot showed no gain, but those two runs had a starved host and prove little.

## Logs of cuts

Sixteen cuts in one log are 32 syncs in series. The host kept back much CPU time in these runs, so each is to be read against its own sink's round. Medians in ms:

| logs for 48 writers | last cut | sink's round | cores kept back |
| --- | --- | --- | --- |
| 3 | 113 | 53 | 3 |
| 9, with 8 network threads | 71 | 48 | 3 |
| 9, with 61 fetchers | 87 | 53 | 5 |
| 9 | 305 | 231 | 8 |
| 48 | 43 | 46 | 3 |

[An earlier trial](../decisions/kafka-rounds.md#on-a-hundred-machines) on 4 crowded cores had shown no gain from more logs. Now one rule serves any number of brokers, and gives this job 9 in place of 3.

Few workers pay for that, since each appends to more logs. With 3 workers and 48 partitions, an idle batch is reported after 45 ms in place of 37, and one at 20,000 records a second after 62 in place of 57.
They also store up to three times the entries. We took the side of the job whose promise is at risk. 48 logs would cost 3 workers far more.

## The whole job

8 workers of 2 cores on the same machine, `--spread all --twin off`, 48 partitions in and 24 out with `key=txn_id`. It took 500,000 records a second for 20 s, and then a million for 20 s, which were timed. Every answer was right.

| | begun | confirmed | committed | answered, p50 and p99 |
| --- | --- | --- | --- | --- |
| 2f798690 | 111 | 235 | 235 | 1,020 and 1,354 ms |
| with the three changes | 55 | 109 | 108 | 241 and 354 ms |

The first 20 s are still slow: batches were committed after 273 ms, and after 315 before. We did not find out how much of that is cold brokers.

## Short batches are no regression

Stock brokers with their logs in memory, 4 workers of 4 cores, 16 partitions in, and 2 million records a second. One run each of 12 s, after 20 s of warm-up; p50 and p99 in ms:

| batch | partitions out | | committed | answered |
| --- | --- | --- | --- | --- |
| 20 ms | 4 | 721f7938 | 24, 43 | 54, 175 |
| | | 38ecf619 | 20, 38 | 51, 78 |
| 10 ms | 8 | 721f7938 | 59, 185 | 11,480, 13,460 |
| | | 38ecf619 | 27, 56 | 5,720, 6,980 |

With 10 ms batches both fall behind during the warm-up, and then gain 0.3 to 0.4 s each second. So a warm strict round takes about 7 ms even in memory, and leaves little for catching up.

## What is left

The sink's round is still about three times an idle one. Not built:

| option | why not |
| --- | --- |
| Wake the followers before the leader's own sync | It would leave two syncs in series. It is a new patch, and the high watermark would have to wait for the leader's sync. |
| `log.preallocate` | Kafka only sets the file's length, so each append would still allocate blocks. And the brokers' checks take a file's size for its end. |
| Publishers tell each other, and not the first one | It saves one hop of about 1 ms, for a message between every two. |
| Fewer requests from `takt load` | It lingers 15 ms and has one request in flight, so it already sends fewer than a producer with Kafka's defaults. |
