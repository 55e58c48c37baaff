# After another Kafka cluster was at `cuts=HOST:PORT`, a backfill makes other batches

**Found by** the independent test of clients and connectors, at c9991584. **State:** open; fixed in part.

**How it showed.** Ten late records were in batch 174 of the live job, and in batch 154 of a backfill, which was not refused. Seen in 2 of 2 runs; control 0 of 1.

**To reproduce.** Run a job with `cuts=HOST:PORT`. Lead that address to an empty Kafka cluster, send records with old timestamps, and lead it back. Submit a backfill of
the same range, and compare each record's batch.

**Cause, from reading.** `CutTopic.provideFor` makes the topic on whichever cluster answers, and never compares `Pin.home`. Back home, one seal bridges the hole
(`PartitionSealer.lacksOwnStart`). `LostCuts` looks for a loss only at a log's start.

**Fix.** A job makes its topic of cuts again only on the cluster of `Pin.home`, and otherwise waits and says why. If that cluster is gone for good, a `reconnect` with
`accept=lost_cuts` makes the topic on the new one. The first fix checked only where the topic was missing, and let `home` stay. The independent test of that fix broke
both: a refused submit made the topic on the wrong cluster, and a backfill passed after the cuts had moved, each with 18 wrong rows. A `reconnect` now stores the new home,
and the leader and each worker check it. The leader's check alone changed nothing, since workers go on in any topic that has begun. A source of an earlier release has that check from its next `reconnect`, since its `home` may be stale. A seal that marks a hole was not built.

**Test.** `UnknownCutsTest.anotherClusterGetsTheCutsOnlyIfTheirLossIsAccepted`.
