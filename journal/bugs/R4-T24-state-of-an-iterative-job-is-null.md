# `takt state` says that a key of an iterative job has no value

**Found by** the independent test of the core, at c9991584.

**How it showed.** It printed `"value":null`, with exit status 0, for a key whose sum is 50, just as for a key that never came. Seen in 2 of 2 runs; control, without the
iteration, 0 of 1.

**To reproduce.** Sum by key in a state, `iterate` over the sums, and ask for a key once the iterations have begun. A stopped job answers the same.

**Cause.** `maybeDropLoadStores` frees the load's state on purpose, but `readKey` does not look at `loadDropped`.

**Fix.** The request is refused once the job iterates, and the message says why. A client has only the job's shape, in which the load's stores are those before the cache.
Semantics V5 sorts them so, since a job may define one after `iterate`. A new field in the shape would have needed a new version of it. Keeping the state would cost memory, often more than the cache takes.

**Test.** `ModelTest.theStateOfAnIterativeJobsLoadIsShownOrRefused`.
