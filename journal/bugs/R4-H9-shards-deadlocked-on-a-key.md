# A sink with several shards deadlocked on a key

**Found by** the independent test of a user's tasks, at c9991584.

**How it showed.** A PostgreSQL sink with three shards and an upsert got no more rows after a worker's restart.

**Cause.** A shard wrote its next batch first, and waited for the other shards only before the commit. When a key changed its shard, the later batch locked a row that the earlier one needed.
The database saw no deadlock, since one side waited in Takt.

**Fix.** A shard waits before it writes its first row, so it never waits in Takt while it holds a lock. It still fetches and sorts the batch meanwhile.

**Cost.** One shard's writes no longer overlap with another's commit of the batch before.

**Test.** `OwnSinkTest.shardsShowBatchesInOrderThoughOneIsSlowAndAWriterThrowsAnError`.
