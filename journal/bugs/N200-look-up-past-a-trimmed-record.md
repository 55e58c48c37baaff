# N200: A job with `start=TIME` can skip all existing input

**How it showed.** A tester of the fix of [N188](N188-look-up-by-time.md) trimmed a topic past a record whose timestamp was later than the rest of its segment. With no
fault, a job with a start between those times read 1 of 1,001 records. ef2796fd does the same.

**Cause.** Kafka asks only the first segment whose newest time reaches the wanted one, and that time counts trimmed records. It then answers that there is no such record,
which `Beginning` took for the topic's end. Timestamps in order are enough for that while a segment that is trimmed whole awaits its deletion, by default for up to 5 minutes.
A review of the code found five more users of such answers. Batch 0 opened at the submit instead of the oldest record, a backfill and a range missed all stored seals, and the two
look-ups for the trimming of seals could keep too few or too many.

**Fix.** `TimeGuard` goes on to later segments, for all clients of Takt's brokers. For other brokers, all blocking look-ups go through `TimeSearch`. It believes "none" only if the
partition is empty or its latest timestamp is earlier, and otherwise reads from the partition's start up to the record. A consumer is not told the latest timestamp while that record is
being replicated, so the second question is a replica's. With three brokers and a busy partition, a consumer got no answer 40 times of 40, and a replica 8 times, so it asks up to 20 times. A first version took a
replica's silence for a partition without timestamps, and so could still skip input; now the records must show that. `SealKeeper` must not block, and needs less: seals are trimmed by time, so "none" is wrong only if the oldest seal is late enough.

**Cost.** A look-up that finds its records costs the same. One that does not takes four more requests, or more on a busy partition, and a reader that finds no seal takes one more, and a fetch if seals have been trimmed.
A submit reads a partition up to the wanted record, or whole, if a trimmed record was that late and Kafka finds none. Brokers before Kafka 3.0 cannot tell their latest timestamp, so
there it reads any trimmed or compacted partition for which they find none. No such broker was tried.

**Test.** `TimeSearchTest`, on a broker without Takt's guards, and `GuardsTest.aLookUpByTimeGoesOnPastASegmentWhoseLatestRecordIsTrimmed`.
