# C4: many equal rows ended every worker, and publishing a large batch took time in the square of its size

**How it showed.** One batch of 12 million rows with two values ended both workers of 900 MB, out of memory. With distinct rows, a stop took 28 s for 6 million and 119 s for 12 million.

**Cause.** A publisher kept only the lowest rows that fitted, and read the batch again for the next ones. Rows of one rank had to stay in one pass, so its limit grew for them.

**Fix.** A full `RowPile` sorts its rows, counts those that are alike, and writes them to the worker's disk as a run. 64 runs are merged into one. `LargeBatch` merges the rest, and hands
the rows out in steps. So each row is encoded once. The order is the old one, since a batch may be half published; only rows that differ in nothing but their key had no order before.

A disk that is full frees up only once its output is published, so publishing must not wait for room. With under a quarter of the disk free (8 GiB at most), or after a failed write, the pile drops its
upper half as before. That cut now falls between any two different rows, so memory is bounded there too, but the time is still in the square.

At first a disk that hung held up the publisher for good, which the simulator found. After 3 s without an answer, the publisher now leaves those threads behind and sorts in passes (`WatchedDisk`).

**Cost.** A batch that does not fit takes about the size of its encoded rows on the publisher's disk for a while. The files are deleted as soon as they are open. Batches that fit are sorted as before.
The two reproductions, each run once on 4 crowded cores, stopped in 16 s.

**Tests.** `LargePublishingTest`.

**Later.** [Packed pages in memory](../decisions/publishing-on-columns.md#batches-that-do-not-fit) replaced the runs on the disk.
