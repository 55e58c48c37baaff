# N470: a heap filled although state went to disk

**How it showed.** The built-in job with 3 million cards ran with `-Xmx250m` on two workers of one core, and failed: "Its heap was full at 164 MB".

**Cause.** A table counted only its live entries, but kept the pages of its largest size, since entries never moved. So memory was larger than its count wherever tables had to get smaller: by a fifth in a steady run,
by more with thousands of key groups, and by up to the whole limit when a worker took on key groups or a second job. That holds for a heap of any size. Slabs of pages were never given back either.

| tried | result |
| --- | --- |
| A limit that leaves what `HeapGuard` and an idle worker need: 74 MB of 250, not 100. This was the first guess. | It is needed, but the job still failed: after 1,145 of 1,300 batches with 256 key groups, and after 231 with 4,096. |
| Free only the pages that hold no entry which an undo may need | Not built. With 5% of such entries, four in five pages hold one. |
| Move entries, and scan the undo log for each table that shrinks | 256 key groups finished. With 4,096 the lanes did little but scan. |
| **The same, with one scan for all tables of an eviction** | With 4,096 the job ran at speed again, but failed after 373 batches: see [N522](N522-many-stores-in-a-small-heap.md). |

**Fix.** A table counts all its pages and its index. After an eviction its last entries move into the free places, and leave their new address behind, which the index and the undo log follow.
Once an eighth of a lane's pages are free, the others move to new slabs. A job whose state fits never moves an entry.

**Tests.** `ColdStateTest.entriesOfFixedSizeGiveTheirMemoryToAnotherJobAndCanStillBeUndone` and `StateLimitTest`. `LaneStormTest` mixes the moves with undo and checkpoints.
