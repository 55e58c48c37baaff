# `takt state` says that a key of an iterative job has no value

**Found by** the independent test of the core, at c9991584. **State:** open.

**How it showed.** It printed `"value":null`, with exit status 0, for a key whose sum is 50, just as for a key that never came. Seen in 2 of 2 runs; control, without the
iteration, 0 of 1.

**To reproduce.** Sum by key in a state, `iterate` over the sums, and ask for a key once the iterations have begun. A stopped job answers the same.

**Cause, from reading.** `maybeDropLoadStores` frees the load's state on purpose, but `readKey` does not look at `loadDropped`.

**A fix to consider.** Refuse the request, and say in the manual that the load's state is dropped. None was tried.

**Test.** Expected to fail: `ModelTest.theStateOfAnIterativeJobsLoadIsShownOrRefused`.
