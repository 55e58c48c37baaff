# R4-A12 and R4-A13: old jars kept their tolerant rules

**Found by** review, at 2b5a7ad3. **State:** fixed.

**How it showed.** A jar that first ran under V4 or earlier still rounded numbers, took a spare CSV delimiter and ignored Debezium's units, for as long as it ran.

**Cause.** Moving such jars to the strict rules had once rejected all of a job's input. So they were granted `V5_TOLERANT`, also in rollbacks and exports, and no later fix of a reader reached them.

| option | verdict |
| --- | --- |
| Move them on after a trial on recent input | The trial passes a job that loses up to half of its records, or reads null for an optional `_x`. |
| Fail or stop the job | Committed batches would stay unpublished, and `resume` would need a check of its own. |
| Refuse to complete the upgrade of Takt | One forgotten job would keep every other from the fixes. |
| Run attempts that start no batch | Taken. Full disks and archives already pause a job so. Nothing is stored, and `upgrade` works as ever. |

`TolerantWait` begins when the cluster's level rises, since an old leader would run the job anyway. Before that, the new `takt status`, each upgraded node's log and an upgraded leader name the job.
The first upgraded node is rarely the leader, so an event alone would have come too late.

**Wrong guesses.**

- A plain pause seemed enough. But a restored job takes no change until it has made its original's batches again, and an iterative job none during its load. Both would have waited for good. They now run until the archiver, or the log's head, says that they could take the upgrade.
- An upgrade to the same jar skipped the trial on recent input, as code that had run. It had run under other rules, so it is now tried.

**Other ways to the strict rules.** `takt rollback` and `submit --from` pick the jar for the user, and would have switched it unasked. Both refuse. Built-in jobs move on by themselves, as they did in 2b5a7ad3.

**Not covered.** A restored job runs a round of its archiver past the point where it has caught up. A job whose metastore is restored from a backup of before its upgrade cannot make the batches that its sink already has.

**Tests.** `SemanticsUpgradeTest`, `ClusterLevelTest`, `RollbackChoiceTest`.
