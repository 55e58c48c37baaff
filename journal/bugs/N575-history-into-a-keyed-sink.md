# N575: sparse history is slow to reach a keyed sink

**How it showed.** 20,000 records over 30 days, three in a batch, into topics of three partitions. The cluster and its three brokers shared four cores with a build.
Without a `key`, all were published in 85 s. With one, 6,232 were after 146 s, and the rest within the next two minutes. Every row was right.

**Cause,** from reading. No row may show before all rows of earlier batches. So each batch with rows in several partitions takes a round of replication, though the engine fuses those batches.

**It is open,** and has no test, since the order of batches asks for those rounds. Give such a job a longer `--batch`, or one partition.
