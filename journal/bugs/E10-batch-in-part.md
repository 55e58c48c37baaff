# E10: in Kafka a batch can show in part

**How it shows.** A consumer can get a batch's rows of one partition while those of another are not yet there, or only some of a large batch's rows in one partition.

**Why no writer can prevent it.** Each partition has its own leader, high watermark and last stable offset, and a consumer fetches each on its own. Kafka has no operation that makes records of two partitions
visible together. A transaction makes them all visible in the end, or none, but not at once. `PartialBatchTest.aTransactionWouldShowInPartToo` shows that on a real broker: a committed transaction is seen in one
partition, and stays hidden in the other for as long as another producer's transaction is open there.

A transaction does show at once within one partition, to consumers of committed records. So for one output in one partition, a large batch in part is the price of publishing without
transactions, and not impossible to prevent. Without them, the only atomic unit is one record batch in one partition. Keeping to it would give up `key=`, separate topics for outputs, and every batch above `max.message.bytes`, and a consumer's `max.poll.records` would still split it.

**What a reader can do.** `TOPIC._batches` lists a batch only once it is whole, so one that holds rows back until then sees whole batches. `takt read` and the HTTP reads always do.

**Test.** `PartialBatchTest.aBatchThatShowsInPartShowsWholeAndOnceInTheEnd`.
