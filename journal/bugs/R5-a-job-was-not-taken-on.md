# A new leader never took a job on

**How it showed.** The leader was killed in a promotion's pause. The next one left the shadow waiting "for workers to load the job" for four minutes, until it was stopped and resumed.

**Cause.** A leader takes each job on once, and passed over one whose record was being written. That is right for a write that raises the fence, since an attempt follows it. But a request that changes nothing is written in place, and nothing followed that.
The simulator gives the same standstill for this cause. That a repeated `promote` made the write in the real run is read from the code.

**Fix.** The job's turn waits for the write.

**Test.** `ManyJobsTest`, in which such requests keep coming while the leader changes.
