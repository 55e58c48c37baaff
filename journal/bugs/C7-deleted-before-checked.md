# C7 and E5: records that were deleted before a look stopped the sink for good

**How it showed.** Another producer's record in `out.rejects` was deleted, and the job's next reject held up all output (C7). A cancelled or failed job
whose rows and producer had expired in Kafka never published again (E5).

**Cause.** Offsets beyond the known tip were gone, and might have held the job's rows. The sink refused unless the broker remembered that all or none had.

**Fix.** The doubt is settled by whichever of these knows.

- The broker's memory of the producer counts, whatever its sequence. It includes writes that are not replicated, so the leader's own end
  (`ListOffsets` with the replica id for debugging) must have been passed by the high watermark.
- A publisher whose job is cancelled or fails looks once more and stores its tips (`LastLook`), so its own last rows leave no doubt.
- A row that was committed at most 10 s before the doubt arose, or later, cannot have been written, deleted and forgotten. If the log's next row is such a one, or it
  has none, publishing goes on. I first wanted to allow half an hour, since brokers remember a producer for two hours or more. But a new replica of an emptied partition forgets at once.

**What cannot be known.** The publishers crash, or others write there too, and an old row is due; then Kafka deletes those offsets and forgets the producer. A world in which the row
was written and one in which another producer took its offset leave the same state in Kafka and in Takt, since without transactions a write and its note cannot be atomic. Writing
repeats a row in one, and skipping loses it in the other. So publishing waits and says so, and `accept_repeats=BATCH` lets it write.
No note of Takt's own can help: whether it is stored before the write or after it, a crash can fall between the two.

Only a transaction could tie a note to the rows, as in 0dc1a56. But on unchanged Kafka that note was wrong: when brokers died during a commit, about 2,000 rows were lost in one test and as many repeated
in another. The [prototype that mends this](../decisions/kafka-appends.md#against-verified-transactions) reads the partitions after a failure, which is just what cannot be done here. So with Kafka as it is,
no sink is both exact and sure to go on. The case is impossible, and the choice is the operator's.

**Cost.** A worker holds an ended job's code for up to 3 s longer. That was not timed.

**Tests.** `SinkTipsTest`, `SinkLossTest`. Its `rowsThatMayHaveBeenWrittenBeforeACrashWaitForAnOperator` shows what is left.
