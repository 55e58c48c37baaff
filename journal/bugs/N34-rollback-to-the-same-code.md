# A rollback went back to the same code

**How it showed.** By reading, and then in a test. If a job was upgraded to bad code under ef2796fd, and the cluster was then upgraded, `takt rollback` chose that bad code again, and would report success.
So did one after `resume --accept-replay`.

**Cause.** Takt makes a revision of the same jar to bring a job to the latest semantics, or past an accepted replay. A rollback took the revision before the latest, whoever had made that.

**Fix.** Without `--to`, it looks past revisions that differ from the one before only in those two ways. If none is left, it is refused.

**Cost.** None.

**Test.** `RollbackChoiceTest`. On a real cluster from ef2796fd, a rollback now goes from revision 2 to the code of revision 0.
