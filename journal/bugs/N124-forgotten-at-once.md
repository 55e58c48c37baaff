# N124: rows came twice after a broker and a publisher crashed together

**How it showed.** A tester of the connectors had a consumer delete the sink's records once it had read them, and killed the only broker with the publishing worker. The broker was back within 10 s, and the consumer got the last 2 to 5 batches again.

**Cause.** A publisher took a row that was committed within the last 10 s for too new to have been written, deleted and forgotten. But a broker that restarts forgets a producer whose records are gone. No age is safe.

**Fix.** Order decides, and no clock (`WrittenBound`). After it has found the removal, a publisher reads the last committed batch; no later one can have been among the removed records. If a row of an earlier one is due in that log, it waits for `accept_repeats`.
That alone would stop a job that is resumed and commits before its first look. So the bound is the last batch before the run or the attempt, [unless a publisher has given notice since](N140-writers-give-notice.md).
This also replaces the guard against stamps of a clock that was set back (N87).

**Cost.** A job waits for an operator in more cases: when unchecked records are deleted and forgotten while any row for that partition is committed and unconfirmed. Before, that row had to be 10 s old. Such a look reads the metastore up to twice; a write costs no more.

**Test.** `SinkLossTest.soDoThoseThatTheSinkForgetsAtOnce`.
