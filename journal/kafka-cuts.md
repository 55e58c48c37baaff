# Cutting a Kafka topic into batches

## The problem

A live run, a run with faults and a later backfill should make the same batches. Timestamps decide most of it. What they
leave open is where batch 0 is, when to stop waiting for a quiet partition, and what to do with a wrong timestamp.

## Batch 0

| option | flaw |
| --- | --- |
| The Unix epoch | The same for every job, but `takt read --batches` would start with 18 billion empty lines. |
| The oldest record, waiting for one if the topic is empty | An idle job commits nothing, and one stray old record in a fresh partition renumbers a later backfill. |
| **The oldest record or now, noted in a consumer group for later jobs** | State outside the topic. Where the group has expired or is not allowed, a backfill has the same cuts under other numbers. |

Only the last was built. The note is overruled when every partition starts before it, as when history is loaded into a
topic that was empty; all of it would otherwise fall in batch 0.

## Quiet partitions

Kafka's consumer does not say that a fetch came back empty, or when. So a batch that waits asks for the partition's end
once the grace has passed, and closes when the fetches reach that. A busy partition never asks: the next batch's first
record closes it, at the producer's own latency. For the same reason a long grace costs a busy partition almost nothing,
so it gets three times as much. An idle job commits 58 to 66 ms after each interval, with the grace at 50.

A partition without a leader is waited for. Closing it would let a backfill race through weeks, and make all of that
partition's history late.

Late records depend on the producer. At 150,000 a second on a shared machine (load average 32 on 16 cores), 0.4% were
late, warm-up included. When the producer itself was starved or slowed, 3 to 26% were.

## Timestamps in the future

They are ignored. Looking ahead for a return to normal would give the same cuts even after that time has passed, but it
cannot tell one record from the future from a run of old ones after a pause, and a live run cannot look ahead at all.

## A topic made anew

The consumer follows a topic of the same name without a word. It fetches by topic id, though, and learns a new id only
with new metadata. So each metadata update marks the consumer as unverified, and its records wait until the id has been
checked. A periodic check alone would have let wrong records be committed.

## Trimming

Trimming by timestamp would delete weeks of history right after a first run, and so break the backfill. A job therefore
counts `keep_hours` from when it released the records. A first version left a hold behind for ever when the submit was
then refused for its sink; a hold now lapses unless its job starts.
