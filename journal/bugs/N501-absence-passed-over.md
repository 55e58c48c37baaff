# N501: a lane could pass over the batch in which a partition becomes absent

**How it showed.** From reading, while writing the test of a partition that joins in a backfill. It was not seen on brokers.

**Cause.** A new, empty partition counts for the watermark only in batches whose cuts were stored by a job that knew of it. Two jobs on one topic learn of it at different times,
so it can be present and then absent again. A cut named the end of an absence as its next batch, but not the start. A lane with no input passed over that batch unless it happened to run it for the
watermark, so the partial, and with it the batch in which windows close, could depend on timing.

**Fix.** A cut's next batch is never beyond a change of absence, either way.

**Test.** `DueRecordsTest` reads only the batches that cuts name.
