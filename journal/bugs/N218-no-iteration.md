# N218: a job with 0 iterations finished, and nobody could read its load's rows

**How it showed.** A tester of the core ran `refit --iterations 0`. It counted 40 rejects, and `takt read` gave none.

**Cause.** Readers see the load as part of iteration 0, and there was none.

**Fix.** From semantics V3, a submit or an upgrade with 0 iterations is refused. A job of an earlier release still loads.

**Cost.** A job that only loads needs one iteration.

**Test.** `UpgradeTest.onlyAJobOfAnEarlierReleaseMayHaveNoIteration` in the runtime.
