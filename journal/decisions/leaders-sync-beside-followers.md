# Leaders sync beside their followers

## The problem

An append had [four syncs in series](../measurements/broker-rounds.md): the leader's log and ledger, and then a follower's. It was worse than that in two common cases.
Kafka wakes the followers only after all partitions of a request, so four partitions meant ten syncs. And it syncs under the log's lock, so sixteen workers' cuts in one log meant 32.

## The change

A write with `acks=all` is appended without a sync, and its request returns, which wakes the followers. `LogSync` syncs the log and the ledger on another thread, for all that has been appended by then.
The high watermark uses the leader's synced end in place of its end. The floor is now two syncs and a round trip, for any number of partitions and writers.

**Why it is safe.** A follower could always have records that its leader had not synced: a fetch takes no lock, and one that came during the sync got them. `BestCopy` takes the longest copy of a branch. Acknowledgements and consumers go by the high watermark. Three things were new:

| danger | guard |
| --- | --- |
| A former leader fetches from its end, and so vouches for records that it has not synced. A sync that ends after a truncation would also mark later records as synced. | It finishes its sync before it follows. |
| A sync meets a closed file, which Kafka takes for a failed disk. | It finishes before a close. |
| A crash cuts short a segment that is not the newest. | A roll syncs the old one first. |

| option | why not |
| --- | --- |
| Only wake the followers, and sync under the lock | Waking takes the waiting fetches' locks, whose holders may want the log's, so it needs another thread too. And partitions and writers would still sync in turn. |
| Defer every write | Kafka answers `acks=1` as the append returns, and its coordinators use that. |

## Measured

Three brokers with only the first compiler, on one virtual disk and 4 cores of a busy 32-core machine, without TLS. A probe sent records of 1 kB, waited for all answers, and paused 3 ms. Two clusters ran, and were probed in turn, 60 times for each shape.
Medians in ms of three turns, after one to warm up. The last column is the brokers' CPU time for a turn.

| | one write | one request, 4 partitions | 16 writers, one log | CPU, s |
| --- | --- | --- | --- | --- |
| before | 10.6, 11.3, 9.1 | 19.4, 17.4, 18.2 | 43.4, 47.0, 43.3 | 7.2, 7.1, 6.6 |
| **syncs beside** | 8.4, 8.5, 7.7 | 12.8, 12.4, 11.8 | 18.1, 17.2, 19.1 | 5.0, 5.0, 4.8 |
| the same, in a second pair | 7.4, 6.8, 6.1 | 11.9, 10.4, 8.7 | 18.6, 16.9, 11.8 | 5.1, 4.6, 3.4 |
| **and sampled histograms** | 7.3, 7.4, 5.6 | 11.4, 10.6, 7.9 | 15.1, 13.8, 11.7 | 4.4, 4.1, 3.0 |

Kafka updates up to twenty histograms for each request, on its network thread. `RequestSamples` gives them one update in 64, which saves about a tenth of the CPU here. The second cluster of a pair was always probed second, so some of that may be order.

**On full cores it did not help.** `benchmarks/broker-rounds 50000 24 6 8` with 3 logs of cuts filled those 4 cores with cold brokers and clients. Median and p95 in ms, three runs each, in turn:

| | input | last cut | sink's round |
| --- | --- | --- | --- |
| before | 289/490, 348/600, 323/563 | 553/808, 644/853, 642/712 | 232/360, 286/452, 276/383 |
| syncs beside | 558/1,191, 810/3,208, 409/1,897 | 678/1,380, 792/3,614, 806/2,582 | 431/1,232, 728/2,391, 363/2,336 |
| and sampled histograms | 396/772, 290/547, 361/1,202 | 500/879, 410/601, 611/2,090 | 329/556, 283/499, 334/1,432 |

The tails are worse, and the cause was not found. These builds had the first rule for [slow copies](slow-copies-sit-out.md), and their logs were not kept. Many machines have not been tried.

## What is left

- A follower still syncs the partitions of one fetch in turn, though twelve fetchers for each leader make that rare.
- The ledger's sync follows the log's. Both at once would let a crash look like a loss.
- With TLS and only the first compiler, a sixth of one profile's 192 samples were handshakes of the brokers' own questions about room and time, which connect anew each time.
