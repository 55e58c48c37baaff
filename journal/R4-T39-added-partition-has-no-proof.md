# A new partition's first records go to later batches

**Found by** the independent test of the Kafka source's fixes. **State:** open.

**How it showed.** With `LogAppendTime` and no fault, records were sent to a partition just after it was added. 8 and 12 of 60 decisions differed from those that the stamps give.

**Cause.** `PartitionCount` trusts a count for 1 to 2 s, and the count is no part of [the proof](R4-proof-closes-a-batch.md).
