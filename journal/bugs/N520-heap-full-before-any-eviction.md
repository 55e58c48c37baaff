# N520: a job with lists and maps filled its heap before it evicted anything

**How it showed.** A job with two lists, two maps and timers ran flat out on four workers with `-Xmx300m`. It failed at batch 263: "Its heap was full at 194 MB ... Its state took 87 MB there."

**Cause.** The lane counted 112 MB, under its limit of 124. It also held 11 MB of copies for undo and 18 MB for a checkpoint, which nothing counted.
And each of its 15 stores took slabs that grew fourfold up to 8 MB, so most of the last one was unused, and one of just over 2 MB took a heap region of 4.

**Fix.** Both kinds of copies count. A store takes slabs of at most 1 MB until it holds 16 MB. A pass of the compactor now takes a quarter of the words, not of the slabs, which are no longer alike.
The pages of tables grow as before, since a lane has only one set of them and the collector copies small slabs.

By itself this was not enough: with `-Xmx240m` the job evicted, and failed after a kill and a freeze. It needed [N470](N470-small-heaps-still-fill.md)'s changes too.

**Tests.** In `ColdStateTest`: `copiesForUndoCountAsMemory`, `copiesForACheckpointCountAsMemory` and `aStoreOfSomeMegabytesTakesLittleMoreThanItCounts`.
