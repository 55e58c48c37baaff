# Kafka to Kafka at 4 million a second

**Problem.** At 0dc1a56 a decision reached a consumer after 2.4 s at this rate, in binary and unchecked. The aim was p99 under 400 ms for three
minutes, in JSON, with keys and TLS. **It is not met.** The machines and the long runs are in [another entry](earlier-figures.md#from-kafka-to-kafka).

## Checking 800 million answers

`takt load` kept six bytes for each record, and ran the loop on one thread. With keys, each listener hears some of every input partition. So listeners
now keep, for each batch, a sum of hashes and a count for each partition. The counts give the cuts, and the reference runs on those. That names a wrong batch
but not the row, so a load on one machine keeps the old check.

## The runs, in order

8 workers and 8 brokers. Unless a row says otherwise, 20 million cards, `--twin off` and 30 to 35 s timed.

| change | partitions in, out | close to commit, p50 and p99 | p99 to the consumer |
| --- | --- | --- | --- |
| all defaults | 48, 24 | | 36 s and growing |
| no bound on the backlog, 8 threads to encode | 24, 24 | 161, 299 ms | 480 ms |
| partitions evened over workers | 64, 64 | 213, 884 ms | 1,514 ms |
| the same, on warm nodes | 24, 24 | 149, 254 ms | 465 ms |
| paced fetches, and 2 GB for new objects instead of 208 MB | 24, 24 | 124, 175 ms | 334 ms |
| 1.6 GB, 200 million cards, topics that expire, `--twin auto`, 180 s | 24, 24 | 289, 3,338 ms | 15,712 ms |
| the same with `--twin off` | 24, 24 | about 230 ms | 4,510 ms |
| 20 million cards, nothing expires, 180 s | 24, 24 | 133, 202 ms | 408 ms |
| batches run while their cut is stored, 180 s | 24, 24 | 108, 287 ms | 672 ms |

- **The default backlog** of 5 million was 1.25 s of traffic. One hiccup slowed the producers to 128 KiB/s, and they never recovered. It now follows the rate.
- **Placement** evened lanes only, so the workers read 8, 2, 0, 1, 2, 6, 3 and 2 of 24 partitions.
- **Collections.** Every hop waits for whichever worker is paused. We changed the fetches in the same run, so the two gains cannot be told apart.
- **More partitions** were our wrong guess. They shortened the lanes' work, but brokers went from 3.5 to 4.5 busy cores, and a write from 35 to 55 ms.
- **With 200 million cards** workers began late, waiting for the source. Checkpoints, expiring segments and a broker whose host kept back 8% of its
  cores all came at once, and we did not separate them. No batch was committed later than 1 s, but publishing fell 6 s behind.

## Where the time goes

Medians of the run with p99 334 ms. Each step ends with its slowest worker or partition.

| step | ms |
| --- | --- |
| the wait for the batch to close | 0 to 100 |
| close to commit, in which a producer's queue and request take 31 | 124 |
| decoding all rows, and encoding its own, on 8 threads | 10 to 25 |
| sorting and compressing 3 partitions | 14 to 24 |
| the write, until it is on three disks | 35 to 40 |

The weak point is the strict order: a batch's write waits for the slowest partition of the one before. So a backlog shrinks only by what a round is
shorter than the interval, and one slow broker stops that. It is the likely cause of the slow catch-up after a broker's death. Smaller writes (zstd) have not been tried.
[Encoding before the commit](../decisions/encoding-ahead.md) came later, and has not been timed at this rate.

## Hiding a publisher

| option | verdict |
| --- | --- |
| A partner takes over a silent publisher's logs | Not built. The struck twin is fenced a second later, and the other's workers would then start with cold code and no connections. |
| The second twin encodes, and writes only if the first is late | Not built. It must learn safely that a write is durable, which takes a fetch or a link between the twins. |
| **Both twins write** | Built, in a few lines. A broker takes the later write for a repeat. It costs the encoding twice, and the brokers receive and check each row twice. |

In the simulator the sink then stands still for under 250 ms when its first publisher dies, freezes or loses the metastore. On a real cluster
the worst answer took 312 ms. What racing costs the brokers at full rate has not been measured.
