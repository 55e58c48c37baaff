# Publishers: faults, places, twins and large batches

## Faults

A quiet 32-core EPYC with 3 brokers, one run each, every answer right.

| | late for | worst |
| --- | --- | --- |
| 16 rehearsed one-core workers, TLS, 670,000 a second, no twins: a worker is killed | 1.6 s | 1,029 ms |
| then a broker is killed | 4.4 s | 2,888 ms |
| and returns | 1.8 s | 904 ms |
| 8 workers of 2 cores, twins, 500,000 a second: a broker is killed | 3.6 s | 3,214 ms |
| and returns | 1.5 s | 748 ms |

721f7938 was late for 28 s in the fourth case. That did not show again, so its cause is not known. We expected to change how a successor takes over, and did not.
It is [warm](../bugs/N248-late-start-of-a-kafka-sink.md) now and its clients are cheap to make, and in the simulator a takeover adds about 80 ms to the stall of the commits.

**The strict round was not shortened.** Encoding is already done ahead. What is left is the brokers' replication, and two hops of news. On a hundred machines with 3 brokers, 48 partitions in and 24 out at a million
records a second, that round took about as long as a batch, and the sink stayed 13 s behind. By reading, an append that adds to a log's indexes takes three fsyncs on the leader and then three on each follower.
That is one in each 128 KiB, so nearly every round has one. A wider `index.interval.bytes` would make each fetch of small batches scan further. [It was measured and shortened later](../measurements/broker-rounds.md).

## Places

Rank 0 was always the first publisher, since it told the source how far the sink was. It now reads that from the stored progress, up to 0.5 s later, so any worker can be first. With a worker to spare, the first owns no partition.

`sim/run --workers 64 --rate 500000 --cards 2000000 --drill calm --kafka 8`, one run each:

| | `--spread all --twin off`: p99, busiest worker | `--twin on` |
| --- | --- | --- |
| before | 248 ms, 39% | 230 ms, 38% |
| both twins' blocks are split | the same | 220 ms |
| and places by load | 250 ms, 30% | 226 ms, 34% |

## Twins

Each gatherer split the blocks of whichever twin was complete first in its own group. If one chose the loser, the owners asked after the commit, and waited for a fetch, a split and all the encoding.
Gatherers now split both. An owner encodes only the twin that is complete first, since one core cannot do both in time, so a wrong guess still costs the encoding.
Having only the first twin publish was not built, since the second hides a publisher's death.

## Large batches

[Passes](publishing-on-columns.md#batches-that-do-not-fit) took time in the square. Pages beyond half of the memory now go to a file, and only their ranks stay. The first try used the disk on the encoding thread,
which a hung disk would have stopped for good. It has its own thread now. After a failure, or 5 s without an answer, passes take over for 10 minutes.
They also remain where an owner has under about 16 MiB for a sink, since one instalment then overflows its memory before any page is filed. No large batch was timed.

`EarlyEncoding` stays, since nothing else hides the encoding behind the commit.
