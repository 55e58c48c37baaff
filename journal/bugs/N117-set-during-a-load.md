# N117: `set` or an upgrade applied to a part of an iterative job's batch 0

**How it showed.** The testers of the core and of the operator's tools each found it, with no fault. `set` during the load printed 0, but 1,520 of 4,000 records had been
loaded with the old value. The model matched neither value. The tester of the fix then did the same with `upgrade`.

**Cause.** A value or a revision applies from the log's next batch. The load has many of those, and users see all as batch 0.

**Fix.** Both are refused during the load, until batch 0 is committed, and the refusal names the ways on. Loading anew would take back committed batches. Applying a value
from batch 1 would leave the load without it, which nobody who sets it so early wants. Takt cannot know whether the load reads the parameter, since a function may ask for
it at any record.
A second tester resumed a job during its upgrade's trial. That upgrade is now refused too (`CommandsTest`).

**Cost.** A script that sets a value right after the submit of an iterative job must wait for batch 0, or use an option. A job that fails in batch 0 for its code or a
parameter is submitted anew, which loses no row. An earlier release's job ends its load as it began it, and upgrades itself later.

**Test.** `ModelTest.neitherAValueNorTheCodeChangesInTheMiddleOfAnIterativeJobsLoad`.
