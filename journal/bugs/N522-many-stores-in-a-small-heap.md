# N522: a job with many kinds of state filled a small heap

**How it showed,** after [N470](N470-small-heaps-still-fill.md) and [N520](N520-heap-full-before-any-eviction.md), flat out on crowded cores:

- With `-Xmx240m`, a job with two lists, two maps and timers lasted for 20 attempts. It failed while the next loaded a checkpoint, with 145 MB in use and a limit for state of 67. Its rows until then were right.
- With `-Xmx400m`, that job with three windows and a join more failed at batch 739 of 750, with 279 MB in use and a limit of 176.
- With `-Xmx250m`, the built-in job with 3 million cards failed if it had 4,096 key groups on two lanes.

**Causes.** We had guessed at slabs, holes and due heaps that did not count. That was the smaller part. The job below has two lists, two maps, timers and three windows over 2 million cards, and runs flat out on two heaps of 240 MB.
Each row adds to the one before, and is one run.

| step | result |
| --- | --- |
| before | It failed after batch 59, with 153 MB in use. |
| Count slabs' unused ends, holes, due heaps and a replay's copies. Make slabs no larger than 1/128 of the room. Let the limit follow the heap after a collection. Hold batches back while their writes take a third. | It failed after batch 110. Batch 111 closes every card's windows, and a window's entry brings its whole bundle back, with the card's lists. |
| Evict in mid-stage, between blocks of keys and between key groups. If written entries do not fit, **drop the undo log**, and rebuild if an undo is ever needed. | The heap held, but a mere move of key groups now rebuilt everything, twice in a minute. We had thought that an undo would seldom meet such a batch. But those batches are where the time goes. |
| **Put the undo log on disk instead,** by key and not by address. | An undo took 14 s, since the parked copies no longer counted, and many such batches had run ahead. Parked copies now hold all further batches back. |
| The same | Workers were declared dead. At its alarm `HeapGuard` stopped the loop until the lanes were quiet, which a lane in a long batch never is. It now collects first, and stands still only if state cannot give way. |

The built-in job with 4,096 key groups now finishes its 1,300 batches in heaps of 250 MB.

A rebuild had its own hole: one chunk of small values recalled the bundles of 40,000 keys at once. It now takes 512 entries at a time, which also puts their reads side by side.

**The rule.** `StateRoom` is the one account. Tables give way to whatever else the heap holds, counted or not, and what cannot go to disk holds back batches.
Any sample of the heap may raise the allowance, since garbage only hides room. Only a full collection lowers it.

**What it costs.** The job of the table made only about 4,000 records a second on crowded cores, since all of its state on disk falls due every 5 s. In such a churn the guard collects about once a second, for 70 ms.
While a batch's undo log is on disk, a read of a key that it has changed fails.

**What is left (N691).** At half the rate, that job committed 249 of its 250 batches in 220 s, when we ended it, and never ran out of memory. But its slow batches had workers left out and key groups moved, and no checkpoint counted,
so rebuilds replayed from the first batch. The coordinator does not know that a worker is slow because of its disk. [One cause has since been fixed](N691-slow-disks.md).

**Tests.** `OversizedBatchTest`, and in `ColdStateTest` `manyStoresTakeLittleMoreThanTheLimit`, `stateGivesWayToAllElseInTheHeapAndComesBack` and `newKeysThatCannotGoToDiskHoldBatchesBackUntilTheirCommit`.
