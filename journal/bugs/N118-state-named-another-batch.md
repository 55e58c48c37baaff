# N118: `takt state` named a wrong batch of an iterative job

**How it showed.** The testers of the core and of the operator's tools each found it, with no fault. `status` said that the last batch was 204, and `state` printed 254
beside the value after 204.

**Cause.** It printed the log's numbers, which count the load's batches.

**Fix.** It takes both numbers from the code that `status` uses.

**Cost.** None.

**Test.** `ModelTest.anIterativeJobsStateIsShownByIterations`.
