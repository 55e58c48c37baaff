# N185: a broker served a batch whose offset was too low

**How it showed.** A tester of the brokers' fixes cleared one bit in the offset of a segment's first batch. kcat got no error, missed 4 of 4,000 records, and got 96 at wrong offsets. Takt's own readers check offsets themselves.

A follower that was served that batch gave the partition up, which Kafka undoes only at a new leader epoch. The leader's restart used to bring one, and [mending in place](N182-a-restart-for-a-flipped-bit.md) does not, so the follower stayed out of sync.

**Cause.** A fetch's first batch was compared with what lies before it only if its offset was above the one asked for. One that is too low leaves a gap after it, which passed as compaction's.

**Fix.** If a gap follows a fetch's first batch, the batch must not begin before its segment, or before the batch in front of it ends. Otherwise the fetch is refused, as for any damage, and a follower tries again.

**Cost.** Each fetch reads one more batch's head. One that begins before a gap, as in a compacted log, also reads the heads since the last index entry. That was not timed.

**Test.** `DurabilityTest.aReaderIsNotServedABatchWhoseOffsetIsTooLow`.
