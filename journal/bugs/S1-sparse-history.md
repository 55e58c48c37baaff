# S1: history cost a whole batch for each record

**How it showed.** 200,000 records that span 30 days, in batches of 100 ms, were read at 5,000 a minute.

**Cause.** Every lane ran every stage of each batch with a record, and of the empty ones up to the window's end. A leap over the rest waited for a commit.

**Fix.** [Batches fuse](../decisions/fused-batches.md). A lane asks its reader for batch after batch within one task, and passes over those that the reader has promised to be empty. The Kafka source needed no new way to read cuts,
since one seal already covers all that has been fetched. It now also promises no further than the batch in which an absent partition joins, because no other lane's input wakes a lane any more.

| on 6 shared cores, with the broker and cold JVMs; one run each | |
| --- | --- |
| those 200,000 records | 22 s |
| 3 million records, 100 to a batch of 100 ms | 23 s, and 260,000 a second at best; a run that was polled harder did 2.2 million in 22 s |
| the same in batches of 30 s, on the JVMs that the latter had warmed | 7 s |

So history with 100 records a batch runs at about a third of the rate of large batches, and **misses the goal of half**. The optimizing compiler took 59% of the workers' CPU in that run, the loops 14% and the lanes 11%.

**Tests.** `FusingTest`: `sparseHistoryCostsItsRecordsAndNotItsBatches` and `checkpointsGoOnWhereSparseHistoryTurnsDense`.
