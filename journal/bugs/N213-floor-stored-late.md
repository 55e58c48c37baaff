# N213: after a restore, a `Sink` of the user's lost rows if its floor was stored late

**How it showed.** A review of the code found this gap in [N191](N191-own-sink-after-a-restore.md), and a test showed it. The job took batches that a restore had forgotten for its own, and `takt stop` succeeded.

**Cause.** A sink's floor was all that had been committed before the first attempt that stored it. An attempt could commit and end without storing it: if that write failed, if its worker died, or if another sink of the job was slow to open.
Trying the write again would have covered only the first of these.

**Fix.** The floor is the first batch whose manifest names the attempt that committed it, which only this release's do. A binary search of the commit log finds it, so it no longer matters which attempt asks.

**Cost.** A job that has batches and no floor reads one manifest, or a few dozen if this release has committed the last. Beside nodes of an earlier release, manifests name no attempt, and the floor is as before.

**Test.** `SinkAcrossRevisionsTest.alsoIfTheAttemptThatPassedThemHasStoredNoFloor`.
