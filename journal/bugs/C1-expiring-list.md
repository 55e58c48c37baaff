# An expiring list ended every worker

**How it showed.** The manual's example of lists and maps, in a backfill or after a resume, met over 257 batches without input in
which an element expired. The committer threw `Leap[...] passes over batch`, and recovery handed the same input to each worker in turn.

**Cause.** The committer announces a leap over empty batches at a batch's first shuffle, when only the input is known. It left out jobs
that feed back, in the belief that only those have work in a batch without input. An expiring list has too, and only its stage knows when.

**Fix.** `Program.worksWithoutInput` says so, and such a job leaps only at the batch's receipt, which has every stage's word. It is true
for any list or map, expiring or not: the expiry is no part of the state's shape, so a live upgrade can add one under a running committer.

**Cost.** In a backlog with long pauses, the bursts of a job with lists or maps no longer overlap. That was not measured. No format or message changed.

**Tests.** `ExpiringListTest`, and the storm's seeds that end in 7. The storm also cuts early in one seed of four: the simulated source
promised the next batch wrongly after an early cut, which had kept early cuts out of it.

The new workload also showed that such a job was [slow on a backlog of many pauses](N2-many-pauses.md).
