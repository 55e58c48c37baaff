# K2: several shards got one key's rows in no order

**Found by** the review of [the first fix](K2-rows-in-the-order-of-their-content.md). **State:** fixed for jobs that begin to publish under semantics V5, also from an export.

**How it showed.** By reading: if several workers make one key's rows, an upsert can keep an earlier row of the batch.

**Cause.** Shards divided a batch by blocks, and committed their parts in any order.

**Fix.** Shards take whole batches in turn. A batch is sorted, and [batches are written in order](R4-H9-shards-deadlocked-on-a-key.md), so any key keeps its order.
The choice is an entry, `turns-N`, which is made in one write with the sink's floor. No shard writes before that, so no batch is divided in two ways.

| option | why not |
| --- | --- |
| Divide by `Rows.key` | Most rows have none, and a table's key may be any column. |
| A method by which the sink chooses the shard | A new feature, which leaves today's sinks wrong. |
| Switch at a job's first batch of V5 | The first plan. But the job's record forgets that batch at the next checkpoint, and a sink may lag behind it. |

**Cost,** not timed. Shards no longer write side by side; only their sorting overlaps. Each shard fetches all rows. One more entry for each sink.

**Left.** A job that began to publish before V5 keeps the old division until it is exported and submitted anew. A switch in mid-job needs a stored batch that no replaced publisher can pass.

**Test.** `OwnSinkTest.shardsShowBatchesInOrderThoughOneIsSlowAndAWriterThrowsAnError` wants no batch in two commits.
