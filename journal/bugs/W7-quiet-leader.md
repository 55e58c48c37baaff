# The reader believed a leader that had been replaced

**How it showed.** A broker was cut off from the others, but not from the workers. The job read it for five minutes, committed empty batches and said nothing.

**Cause.** An empty fetch counted as the partition's end, and only errors or age refreshed the metadata.

**Fix.** `PartitionEnds`. A leader counts only for 750 ms after its high watermark has risen, or another copy has confirmed its epoch. The question is a ListOffsets with the debugging replica id,
which in Kafka's `ReplicaManager.fetchOffset` any copy answers. It needs no change in the brokers. Asking the followers before every close would
be exact, but a follower may be holding this wire's fetch for 50 ms.

**Cost.** A reader of a quiet partition connects to its followers and asks each four times a second. A reader that reaches only the leader waits, and says so.

**Test.** `PartitionEndsTest.aLeaderThatWasReplacedWithoutKnowingIsLeft` and `aQuietLeaderThatNobodyConfirmsClosesNoBatch`, on fake brokers. It was not run against stock brokers.
