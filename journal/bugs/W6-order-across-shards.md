# W6: a user's sink with two shards broke batch order

**How it showed.** With one slow shard, batch 17 showed in the other before the slow one's batch 2.

**Cause.** A shard waited for the others only before a transaction, and a transaction took all batches that were at hand.

**Fix.** With several shards, a transaction ends with its first batch that has rows, in any shard. A sink of one shard still joins batches.

**Cost.** Such a sink takes one round of commits for each batch with rows, so a backlog drains at the pace of its slowest shard's commits. That was not timed.

**Test.** `OwnSinkTest.shardsShowBatchesInOrderThoughOneIsSlowAndAWriterThrowsAnError`.
