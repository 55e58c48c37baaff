# Order by partition

**The problem.** A strict sink takes a round of replication for each batch with rows in several partitions. It gains on a backlog only what that round is shorter than a batch, and never keeps up with shorter batches.

**The choice.** `order=partition` drops the wait between logs, and nothing else. Each row keeps its index, so the sink stays exactly once. `TOPIC._batches` lists a batch only once it is whole, as before.
Up to 20,000 rows of a batch and partition stay unpacked, so that a write can take several batches. They are compressed when they are sent, which is after the commit.

It is off by default, since it breaks the promise of strict batch order. It is fixed at the submit, so that a consumer can rely on one order for a topic's life.

**Numbers.** In the simulator, with appends of 150 ms and batches of 100, it stays within 10 batches of the commits, and the strict sink does not (`PublishingStageTest`). An earlier prototype, with 20 ms batches and 16 fsynced partitions,
held a p99 of 294 ms where the strict sink stayed 18 s behind. This code has not been timed on real brokers.
