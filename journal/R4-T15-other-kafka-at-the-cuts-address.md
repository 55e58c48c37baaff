# After another Kafka cluster was at `cuts=HOST:PORT`, a backfill makes other batches

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** Ten late records were in batch 174 of the live job, and in batch 154 of a backfill, which was not refused. Seen in 2 of 2 runs; control 0 of 1.

**To reproduce.** Run a job with `cuts=HOST:PORT`. Lead that address to an empty Kafka cluster, send records with old timestamps, and lead it back. Submit a backfill of
the same range, and compare each record's batch.

**Cause, from reading.** `CutTopic.provideFor` makes the topic on whichever cluster answers, and never compares `Pin.home`. Back home, one seal bridges the hole
(`PartitionSealer.lacksOwnStart`). `LostCuts` looks for a loss only at a log's start.

**A fix to consider.** Compare `Pin.home` before the topic is made or written, and wait while it differs. Let a seal that bridges a hole say so, and refuse a backfill
across it. None was tried.

**Test.** None yet.
