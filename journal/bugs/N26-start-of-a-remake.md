# A defect at the start of a remake ended the worker

**How it showed.** A reader asked for lost output while the job's head, or the record of any job, could not be read. The worker that was to lead the remake
ended, and the reader then asked the next one.

**Cause.** Only a remake's tries contained their exceptions. Its start, the calls that reach it from messages and timers, and the start of a worker's part did not.

**Fix.** All of those run in a scope that contains them. A start that fails refuses that job's requests for a while, and says why. A damaged record is passed over,
since it may be another job's. That costs nothing.

**Tests.** `LostCopiesTest.aHeadThatCannotBeReadRefusesItsRemakeAndEndsNoWorker` and `anotherJobsRecordThatCannotBeReadHoldsUpNoRemake`.
