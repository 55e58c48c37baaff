# Latency against durability, recovery and throughput

Unless a section says otherwise: the fraud job at 2 million events a second with 10 million cards, on 4 workers of 2
cores with three copies, Java 25, at 35b7c9f. Each row is one run on a shared machine, at a load average near 30.

## Fsync of output before the commit

Output could be committed from memory, and made again from lineage after a power loss. The most that this can gain is
what a job with no stored output gains:

| Sink | p50 | p99 | worst |
| --- | --- | --- | --- |
| `store`: sent to three workers, fsynced on two | 95 ms | 161 ms | 183 ms |
| `discard`: neither sent nor written | 84 ms | 136 ms | 157 ms |

That is 11 ms at the median and 25 ms at p99, and a part of it is the sending, which would stay. In return, output that
a reader was shown would survive a power loss only while the input is still there and the user's code is deterministic.
Today a breach of either stops the job and loses nothing. That weakens a promise, so it was not built.

## How often to checkpoint

The busiest worker was killed just before a checkpoint counted.

| `--checkpoint` | p99 outside the fault | catch-up | worst latency |
| --- | --- | --- | --- |
| 5 s | 324 ms | 2.3 s | 1.8 s |
| 30 s | 199 ms | 12.0 s | 8.0 s |

Frequent checkpoints fill the disk that output is fsynced on. Rare ones break the promised 10 s, since a checkpoint's
writes are spread over three quarters of the interval and the replay covers both. The 5 s run was also the shorter, so
more of it ran on a cold JVM. No fixed interval suits every rate, so the default follows the time that a replay would
take. At 4 million events a second on 16 cores it chose 5 to 10 s, at 9b4da10.

## Sending while the batch is open

Workers could read, parse and send a batch's records as they arrive, leaving only the keyed stages for its close. We
did not build it. A keyed stage needs the whole batch to order it, so only the first stage and its shuffle can move.
That stage is 110 of a lane's 850 ns an event, and the synthetic log adds 30: 3.5 ms for a lane's 25,000 events, of a
p50 near 120 ms. Against that, each neighbour would get several frames a batch in place of one, and on many machines it
is messages that cost. A source that is slow to decode, such as JSON, would gain more.

## How many batches overlap

With three batches under way, a worker's lanes idle at each shuffle behind the lane that has the hottest merchant. Flat
out on 4 workers and 16 cores, with 20 million cards, workers used 13.0 cores; with six batches, 14.0 (cdc12ad). The
rates were 8.8 and 11.1 million events a second, but the host took more time from the first run, so only a part of that
is the gain. A job that keeps up has one batch under way and is not affected. We had feared for the cache, but batches
of a quarter the size were no faster: 15.6 against 15.2 million.
