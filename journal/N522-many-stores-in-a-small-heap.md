# N522: a job with many kinds of state can still fill a small heap

**Open.**

**How it showed,** after [N470](N470-small-heaps-still-fill.md) and [N520](N520-heap-full-before-any-eviction.md), flat out on crowded cores:

- With `-Xmx240m`, a job with two lists, two maps and timers lasted for 20 attempts. It failed while the next loaded a checkpoint, with 145 MB in use and a limit for state of 67. Its rows until then were right.
- With `-Xmx400m`, that job with three windows and a join more failed at batch 739 of 750, with 279 MB in use and a limit of 176.
- With `-Xmx250m`, the built-in job with 3 million cards failed if it had 4,096 key groups on two lanes.

**Likely causes,** not yet measured. Each store has a partly used slab and buffers of its own, and these jobs have 15 and more. Holes count as a third of the values, but reach a half,
and the compactor holds a quarter twice. The heaps of due times, and the stages' buffers, do not count.

**Fix to try.** Let the limit follow the heap that is in use after a collection, and compact whenever the slabs exceed their count.

**Test.** `ColdStateTest.manyStoresTakeLittleMoreThanTheLimit` shows the slabs' part.
