# SIGTERM handed nothing over while a sink was away

**Found by** the independent test under stress, at c9991584.

**How it showed.** A worker ended at once on SIGTERM, and the job rebuilt its key groups.

**Cause.** The leader lets a worker go if its jobs stand still, since those hand nothing over. It took any sentence in a job's status for that, also one about its sink.

**Fix.** It asks whether the job commits.

**Test.** `LeavingWorkerTest`. B1's part on Kubernetes is in [H12](R4-H12-rollout-took-a-second-member.md).
