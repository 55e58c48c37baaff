# What the way in from Kafka costs

## The grace and the topic of cuts

On [a hundred machines](hundred-machines.md), a quiet topic's batches committed 65 to 100 ms later than synthetic ones. Here is an idle job on 8 partitions that the brokers stamp, at cb00324a. Two workers and three brokers that fsync
shared four cores and a disk with tests, on a crowded machine. Median ms from close to commit, in three turns of 5 s, while the processes were still warming up:

| | first | second | third |
| --- | --- | --- | --- |
| the defaults | 102 | 91 | 73 |
| `cuts=none` | 68 | 60 | 58 |
| `grace_ms=0` | 38 | 28 | 36 |

So the grace costs about its 50 ms, and the cuts 15 to 35. A busy partition pays neither in series: its next record closes the batch, which runs while the seal is stored.

| with the brokers' timestamps | verdict |
| --- | --- |
| Store no cuts | A transaction's records, and those of a broker that is behind, still surface after their batch. A backfill would differ. |
| No grace, or no triple grace for a busy partition | It also covers a broker whose clock is behind, or that is held up between stamping and appending. Without it, timing would decide those records' batches. |
| Run a quiet batch ahead of its seal | Twins then differ whenever a record surfaces between their looks, and each time costs a recovery. |
| **Let a job that lags seal up to the present** | Kept. For 5 s after a record, the clock closed only the awaited batch, for the sake of slow producers. Catching up 4 quiet seconds took 40 rounds of replication, and takes one (`SealsTest`). It was not timed. |

Only the last was built.

## Garbage

One thread's CPU time on Java 17, for JSON values of 148 bytes in lz4 batches of 500. Each figure is the best of 25 rounds in one of three JVMs. Of 225 bytes a record, 148 are the value, 40 its `TopicRecord`, and the rest lists.

| | unpacking, ns | sealing and cutting, ns | bytes |
| --- | --- | --- | --- |
| as it is | 183 to 197 | 53 to 55 | 225 |
| values in a ring of 4 MiB, with no bookkeeping: the most that a pool could gain | 176 to 191 | 45 to 52 | 77 |
| as it is, in another turn | 195 to 215 | 53 to 57 | 225 |
| fields parsed from a plain array, and not a `ByteBuffer` | 191 to 209 | 54 to 56 | 226 |

I expected each to save a third, and neither was kept. A pool gains about 5%, and an array that is reused too soon would change a record silently. Fewer collections may be worth more with a large heap, which this does not measure.

## Not done

- **A killed broker made twins late for 28 s,** once, at 500,000 records a second on 32 cores. Four cores could not repeat it: at 30,000 a second the job was 40 s behind before the kill, and had ended its twin for lack of room.
  The cause is not known. The seals above and [N480](../bugs/N451-records-before-their-turn.md#n480-a-twin-whose-clock-was-behind-foresaw-the-wrong-cut) may be parts of it.
- **One partition is still decoded by one core,** and unpacked by another. At [260 ns a record](../decisions/json-path.md), a partition with 500,000 a second adds 13 ms to each batch of 100 ms. To share that, a batch's offsets would have to be split among lanes.
