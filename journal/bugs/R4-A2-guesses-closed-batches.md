# A2: with all defaults, a fault changed decisions

**Found by** the independent test of input. [K6](K6-the-brokers-clock.md) and [N720](N720-stamped-but-not-appended.md) had left it open.

**How it showed.** Each card paid twice, into different partitions. After a broker's cut or freeze of 3 s, a slow append on unchanged Kafka, or with a clock 20 ms behind, the live job approved the later payment. A job that read the same log afterwards approved the earlier.

**Cause.** `PartitionEnds` closed a quiet partition's batch on guesses: a stand-in's end less 500 ms, a leader that was confirmed within 750 ms, an empty fetch after an error, and an end behind an open transaction. A grace of 5 ms had to cover slow appends and clocks.

**Fix.** [Proof closes a batch](R4-proof-closes-a-batch.md), which also has the costs and what is left. One run each, on 4 crowded cores:

| fault | records in another batch, before | after |
| --- | --- | --- |
| Each broker cut off for 3 s | 5 to 95 | 0 of 123,126 |
| Each frozen for 3 s | 9 to 19 | 0 of 123,256 |
| One clock 20 ms behind | 2 | 0 of 4,674 |
| Unchanged Kafka, large gzip batches | 18,000 to 36,000 | 0 of 597,300 |
| Unchanged Kafka, each frozen for 4 s | 12 | 0 of 137,096 |

**Tests.** `EndProofTest` has one for each guess, and marked ones for two clocks that still move records. `StampedEndTest` and `StampClockTest` test the ticks.

**The waits, on real nodes.** One run each on Takt's brokers and on unchanged Kafka, with a transaction open for about 80 s. The status named it, `stop` took under 5 s twice, and a killed worker's partitions moved. The job had all 61 records within 3 s of the commit, and none was late. Then a leader was cut off from Takt's nodes alone for 35 s. On Takt's brokers the job was on time after 5 s. On unchanged Kafka it waited, named the broker, and caught up within 4 s of the cut's end.
