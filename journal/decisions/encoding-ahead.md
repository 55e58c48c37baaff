# Encoding a sink's rows ahead of their commit

**Problem.** From Kafka to Kafka at 1 million events a second, with 100 ms batches, p99 was 180 to 232 ms. The aim was 150. A batch was committed
34 ms after its close, so we looked at what follows the commit. **The aim is not met:** p99 is now 170 to 183 ms.

## Where the time goes

One machine of 32 AMD EPYC cores with Java 25 ran 4 workers on 16 cores, three stock brokers with their logs in memory, and the clients. The topics had
16 partitions. Old (94cf5980) and new (c95bf96e) took turns, both with a temporary trace in the publisher. These are medians in ms after a batch's close,
at one publisher, in the two quietest runs of each:

| step | old | new |
| --- | --- | --- |
| the last block has been pushed | 31 to 32 | 31 to 33 |
| the commit is sent | 33 to 34 | 38 to 39 |
| the publisher has read the commit | 39 to 40 | 46 to 48 |
| the rows are encoded, sorted and compressed | 52 to 54 | 41 to 43 |
| its partitions have them | 59 to 61 | 53 to 55 |
| the consumer has them, taken as p50 less half an interval | 69 to 71 | 62 to 63 |

| p50 and p99 in ms, for each run | old | new |
| --- | --- | --- |
| 1 million a second | 130, 213; 121, 179; 119, 176 | 112, 170; 121, 183; 113, 170 |
| 2 million a second | 182, 301; 165, 248; 161, 230 | 152, 221; 161, 246; 153, 220 |
| close to commit at 1 million | 37, 100; 34, 44; 33, 42 | 39, 54; 43, 67; 39, 54 |

Each window was 15 s. In every run each of 76 million records was answered once, and the mean score was the same. The host held back the most CPU in the first
old run and the second new one. The ranges of old and new overlap, so the trace is better evidence than the p99s.

## The design

A publisher encodes each block as it is pushed. Two things are known only from the manifest, so it takes them from the last batch:

| unknown | if the guess is wrong |
| --- | --- |
| How many blocks there are. Sorting and compressing need them all. | With fewer, it compresses at the commit. With more, it starts again. A block whose push was lost is fetched and added. |
| Over how many partitions rows without keys are spread, which follows from the batch's records | It starts again. |

The spread used to grow by one partition for every 8,192 records, so it would have changed with a few percent of traffic. It is now a power of two. That
changes where rows go, but no release has appended yet. At steady rates, 48 to 50 of every 50 guesses were used.

The work is used only if the manifest names each block's id, size and checksum. With that check removed, 8 of 300 simulator seeds published rows
that were never committed, or published them twice. With the check of the spread removed, `PublishingTest` fails.

## What we got wrong

- **We expected to gain all 14 ms of the encoding, and gained 7.** The commit itself now comes 5 ms later, and the publishers hear of it 2 ms later still. The likely
  cause is that 16 encoding threads start on the engine's 16 cores just as the blocks are stored and the metastore writes. Readers of the store pay that too, if the
  job also has a Kafka sink. Fewer threads or a lower priority for this work have not been tried.
- **The p99 of 232 ms was not the usual cost of publishing.** Quiet runs of the old code gave 176 to 179. Half of a batch's way lies before its last block is
  pushed, and 150 would need 20 ms less than all of today's steps take.
- **Waits between publishers cost nothing when a job is on time.** A batch's turn came within 1 ms of its being ready, and all four workers already published.

## Not done: a quicker catch-up

In a backlog, each batch with rows in several partitions takes its own round of replication. Two batches cannot share a round, since a partition shows a write
as soon as that partition has replicated it, and the later batch could then show before the earlier one is whole. Encoding ahead does not help here,
as a backlog was already encoded ahead of its turn. So the backlog after a broker's death at 4 million a second has not been shortened, or measured again.
