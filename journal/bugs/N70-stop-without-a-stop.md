# `takt stop` reported success for a job that had not stopped

**How it showed.** A stop waited for a sink, and another user cancelled the job. The stop exited with 0, though the sink lacked batches. By reading, a resume that came before the stop's first look left it waiting for ever.

**Cause.** It waited for any end but a failure, and took `running` for a resume only once it had seen `stopping`.

**Fix.** The stop is stored before the wait begins, so `running` or `cancelled` is another command's doing, and an error.

**Cost.** None.

**Test.** `SinkAcrossRevisionsTest.aStopThatAnotherCommandEndsIsNoSuccess`. No test has the early resume.
