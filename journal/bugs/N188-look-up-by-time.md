# N188: a look-up by time believed a damaged batch

**How it showed.** A tester of the brokers' fixes set one bit in a batch's offset, on one broker of three. A job with `start=TIME` began at offset 3,298 for 1,250, and lacked 2,048 records without an error. kcat missed the same.

**Cause.** Only fetches were guarded. Kafka's look-up trusts the indexes, and each batch's offset and newest timestamp.

**Fix.** `TimeGuard` checks the checksums and offsets of the batches from the indexes' entries to the answer, as a fetch does, and that those entries fit the batches. At damage the client gets `KAFKA_STORAGE_ERROR`, after which a job tries again, and the segment is mended. The look-up of the latest record is checked too. A job that already has a wrong start keeps it.

Kafka passes over earlier segments by their newest times, which it keeps in memory. It takes those from the time indexes, which a start checks.

**Cost.** kcat does not try again: it exits with "Disk error" until the segment is mended. A look-up reads whole the batches of which Kafka reads only the heads: mostly a few KiB and the batch with the answer. That was not timed. One that meets an append under way is repeated under the log's lock.

**Test.** `GuardsTest.aLookUpByTimeBelievesNoDamagedOffset`, and the other look-ups there.
