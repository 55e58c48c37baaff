# After another Kafka cluster was at `cuts=HOST:PORT`, a backfill makes other batches

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** Ten late records were in batch 174 of the live job, and in batch 154 of a backfill, which was not refused. Seen in 2 of 2 runs; control 0 of 1.

**To reproduce.** Run a job with `cuts=HOST:PORT`. Lead that address to an empty Kafka cluster, send records with old timestamps, and lead it back. Submit a backfill of
the same range, and compare each record's batch.

**Cause, from reading.** `CutTopic.provideFor` makes the topic on whichever cluster answers, and never compares `Pin.home`. Back home, one seal bridges the hole
(`PartitionSealer.lacksOwnStart`). `LostCuts` looks for a loss only at a log's start.

**Fix.** A job makes its topic of cuts again only on the cluster of `Pin.home`, and otherwise waits and says why. If that cluster is gone for good, a `reconnect` with
`accept=lost_cuts` makes the topic on the new one. The check is not made before each write, since `reconnect` has always let a job move to a copy of the topic, and
keeps its `home`. So a cluster that already has a topic of that name, which includes the input's id, is still taken. A seal that marks a hole was not built.

**Test.** `UnknownCutsTest.anotherClusterGetsTheCutsOnlyIfTheirLossIsAccepted`.
