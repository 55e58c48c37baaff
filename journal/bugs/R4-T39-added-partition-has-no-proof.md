# A new partition's first records go to later batches

**Found by** the independent test of the Kafka source's fixes. 

**How it showed.** With `LogAppendTime` and no fault, records were sent to a partition just after it was added. 8 and 12 of 60 decisions differed from those that the stamps give.

**Cause.** `PartitionCount` trusts a count for 1 to 2 s, and the count is no part of [the proof](R4-proof-closes-a-batch.md).

**Fix.** Whatever may close a batch waits until a broker, asked afterwards, knows of no further partition. That is a leader's word on its log's end, or a record of a later batch. The rule goes by the order of events, so no clock is in it.
One answer serves all readers of the process. Records that are over a minute old need none, so a backlog is read as before.

| option | verdict |
| --- | --- |
| Each fetch also asks for the first missing partition | A broker holds no fetch that has an error, so readers would spin. The answer would also be from before the record that closes the batch. |
| Count just after each batch's end, by the reader's clock | No round trip is added, but a broker's slow clock opens the gap again. |
| Describe the topic | Kept for up to 64 partitions. The answer grows with them. |
| Ask for the end of the first missing partition | Kept for larger topics. It is small, but shows as an error in the brokers' metrics. |
| Ask every broker | The only complete one. Each worker would ask each broker for each batch, and a frozen broker without any of the job's partitions would stop it. Not built. |

**Cost.** One more small request to a leader for each batch, and its round trip before the batch closes.

**Left.** The new leader may hear of its partition before the old partitions' leaders do, as when those are cut off from the controller. And a batch that `cap_bytes` ends needs no later record, so it is sealed ahead of its time.

**Tests.** `NewPartitionTest`, which has a marked one for the cap.
