# Retention took an iterative job's load before anybody could read it (D7)

**Found by** the independent test of the core, at c9991584.

**How it showed.** A job with `--retain 15s` loaded for 45 s, or was stopped for 25 s within its load. Within 0.1 s of batch 0's commit, reads got 410.
Followers that had waited since the submit got none of the 400 rejects and 5 model rows.

**Cause.** The load's batches are in the log, but show only as part of batch 0, with the first iteration. `Retention` aged each by its own commit.

**Fix.** `Retention` knows the job's mode. It moves the first kept batch only to a place after the first iteration, so the load goes as a whole, once that
iteration has expired. The committer and the leader, for jobs that do not run, share that code. `CommitJudge` now holds every simulated run to the rule.

Stamping the load's pages anew at the first iteration would have done the same with a write, and would not have helped logs that are already stored.

**Elsewhere.** Nothing else hides committed rows from the store's readers. Rows that an outside sink lacks were already kept, by `Published`.

**Cost.** A job that is stopped, failed or cancelled within its load keeps the load's rejects and lineage until it goes on, or is deleted.

**Tests.** `LongLoadTest`, both of which fail without the fix.

**The reproduction's mode `stopped` still exits with 1.** Its reads after the commit now get all rows, where c9991584 gives 410. But it also expects followers from before the stop to
get the rows after the resume. A follower ends with 0 when its job stops, in both releases. To let it wait only within a load would hang a script that stops a job and then waits for its reader.
