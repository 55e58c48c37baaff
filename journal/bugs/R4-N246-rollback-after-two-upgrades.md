# `rollback` was refused after two upgrades of a job that did not run (N246)

**Found by** [an earlier test of the operator's tools](N246-rollback-skipped-a-revision.md).

**Cause.** The second upgrade replaced the first, which was not kept. To list it among the earlier revisions would put those out of order, and replays rest on them.

**Fix.** From level 5, the job record has that one revision apart, as `displaced`, for as long as the later upgrade waits. Its jar needs no care, since only revisions before the oldest listed one are freed.
Once the job has gone on, `rollback` takes the last code that ran, as before.

**Tests.** `HeirsTest.aCancelledJobGoesBackToAnUpgradeThatNeverRan`, on a real cluster. The marked test in `RollbackChoiceTest` builds its record by hand, so it now sets the new field.

**Open.** The independent test of the fix showed that this last step surprises: after a resume, `rollback` passes over the replaced revision, and drops a state that both later ones have.
