# N574: rows with large texts filled a publisher's heap

**How it showed.** Four workers with 500 MB each, and a Kafka sink with four outputs. The job had 200 rows of 0.3 to 3 MB, 16 in a batch. It committed all 13 batches, and failed for lack of memory with two of them listed.
After a resume it failed again, on another worker. No row was wrong.

**Cause,** from reading. Each of a sink's threads has a `RowTable` for each output. Its reader copies every block that it passes, also another output's, and kept that buffer and its last texts for good.
So the largest block was held once for each output and thread.

**Fix.** A table drops its reader once it has read over 1 MiB in one go. The failed job then finished, and so did a new one, in about 50 s on four crowded cores.
Those workers had just been started, and the earlier ones had run other jobs, so the runs are not quite alike.

**Test.** `RowTableTest.aLargeBlockIsNotKeptOnceItsRowsAreDropped`.
