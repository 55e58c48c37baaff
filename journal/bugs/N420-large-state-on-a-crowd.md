# N420: after a restart, a crowd's job began on too few workers for its state

**How it showed.** By reading, while spares were extended to workers that name different hosts. A job whose state had brought it the spares' memory began, after a restart of the whole cluster, on the workers that are not spares.

**Cause.** Only a running attempt's measurements said that a job needs memory, and a new leader has none. The wait for enough memory does not wait for spares.

**Fix.** Until it is measured, a job has as many workers as its checkpoint fills to 30% of their heaps, and keeps those that hold its key groups.

**Test.** `SpreadTest.aJobThatStartsAnewOnACrowdHasAsManyWorkersAsItsCheckpointNeeds`.
