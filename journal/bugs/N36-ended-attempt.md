# N36: a job that had ended showed an attempt that never ran

**How it showed.** A job finished under a quota, without any recovery, and its status said attempt 1.2. The reproduction of [C6](C6-ordinary-kafka-at-the-sink.md) took that for a recovery.

**Cause.** The status gave the record's fence, which is raised once more to end the last attempt.

**Fix.** The record keeps the attempt in which the job ended, and the status gives that. The attempt that last wrote the log would need no new field, but would hide a recovery after the last batch.

**Cost.** One more field in version 3 of the job record. A job that an earlier release ended shows its fence as before.

**Tests.** `PublishingTest.aJobThatFinishesWithoutAFaultShowsItsFirstAttempt` and `aJobThatEndsAfterWaitingForItsSinkShowsTheAttemptThatRanLast`.
