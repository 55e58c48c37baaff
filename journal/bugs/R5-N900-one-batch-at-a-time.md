# N900: a job, or its neighbour, failed for memory during a catch-up

**How it showed.** In heaps of 400 MB, a job with 6 s batches of large values failed with `ran out of memory` as it caught up. Once the failed job had no state on that worker, and had only loaded its jar last.

**Cause, by reading.** A job that is behind runs a window of at least 12 batches, and replays in ranges of up to 64. Their input, parcels and rows are not state, and cannot go to disk.
The heap does not tell whose they are, so the worker guessed, and its guess failed a job for good. [The earlier fix](N900-failed-before-state-gave-way.md) only gave state more time to leave.

**Fix.** The worker still gives a job up, which frees its memory at once, and says why. The leader now has every job on that worker that is behind its clock go on one batch at a time,
up to the batch that is due then, replays included (`SlowCatchUp`). If there is such a job, the one that was given up is loaded again and its share rebuilt. Otherwise it fails as before.

| choice | why |
| --- | --- |
| The leader decides | Only it knows which jobs are behind, and the committer that sets the window is on another worker. |
| Only up to the batch that is due | A job that cannot catch up singly would otherwise stay slow for good. |
| Three times an hour at most | A full heap stalls a worker, and so puts any job behind. A leak would else restart its job without end. |

**What it broke.** A function that ran away was now tried several times, and a JVM gives only its first few `OutOfMemoryError`s a stack. So the failure no longer named the function, which `SteeringTest` caught. It now quotes the first lack too.

**Left.** A job without a clock fails as before. The test raises the worker's alarm by hand: the failure was not repeated in a real heap, so it is not shown how much this frees there.

**Test.** `CatchUpMemoryTest`.
