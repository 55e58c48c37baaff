# A `set` just after a stop was refused

**Found by** `ArchivedChangesTest.aCancelledJobBringsItsUpgradeAndALaterValueIntoTheArchiveAndRunsNoBatch`, once [attempts' timing](R4-D2-checkpoints-starved.md) had changed. That is also its test.

**How it showed.** The metastore said that the job had stopped, and a `set` got "job pay is stopping".

**Cause.** A client reads the record from the metastore. The leader goes by its own copy, which changes only with the answer to its write.

**Fix.** A request for a job that is stopping waits for the write that is under way, if there is one.
